package dev.holdfast.runtime.object.containment;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Layout;
import java.util.concurrent.TimeUnit;

/**
 * Notices that a shard's owners keep dying young. An event that kills its owner at once is never
 * seen to be slow, so {@link Quarantine} would never hear of it. After two takeovers in quick
 * succession, the first few events of each object that may have run before are therefore accused
 * before they run again.
 *
 * <p>The shard's head holds the last epoch that lasted. That is only a hint: a wrong one costs a
 * few entries, or one more death. For the loop, unless a method says otherwise.
 */
final class CrashLoop {
  private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long FIRST_EPOCH = 1;

  /** Doubled with each further death, because the culprit may be far down its mailbox. */
  private static final int CAREFUL_TURNS = 4;

  private static final int DOUBLINGS_MAX = 6;

  private final Ownership ownership;
  private final long beganAtNanos;
  private long lastingEpoch;
  private volatile boolean lasting;
  private boolean used;

  CrashLoop(Ownership ownership, Head head, long beganAtNanos) {
    this.ownership = ownership;
    this.beganAtNanos = beganAtNanos;
    // A restore copies the record, but begins the epochs anew.
    lastingEpoch =
        head.record(Layout.LASTING_EPOCH)
            .map(Decoder::number)
            .filter(stored -> stored < ownership.epoch())
            .orElse(FIRST_EPOCH);
  }

  /** Notes that an object is being loaded, and returns how many turns to accuse beforehand. */
  int carefulTurns() {
    used = true;
    // The epochs that a rebuild of the coordinator skips (R4) had no owners.
    long firstEpoch = Generation.floorOf(ownership.epoch()) + FIRST_EPOCH;
    long briefOwnerships = ownership.epoch() - Math.max(lastingEpoch, firstEpoch) - 1;
    return lasting || briefOwnerships < 1
        ? 0
        : CAREFUL_TURNS << Math.min(briefOwnerships - 1, DOUBLINGS_MAX);
  }

  /** Whether this ownership has lasted, so that no turn need be careful. Any thread may ask. */
  boolean isOver() {
    return lasting;
  }

  long restNanos(long nowNanos) {
    return lasting ? Long.MAX_VALUE : beganAtNanos + LASTING_NANOS - nowNanos;
  }

  void tick(long nowNanos) {
    lasting = nowNanos - beganAtNanos >= LASTING_NANOS;
    // An idle shard writes nothing.
    if (lasting && used && lastingEpoch != ownership.epoch()) {
      lastingEpoch = ownership.epoch();
      byte[] key = Layout.LASTING_EPOCH.bytes();
      ownership.appendLingering(
          new Changes().put(key, new Encoder().number(lastingEpoch).toBytes()).toBytes());
    }
  }
}
