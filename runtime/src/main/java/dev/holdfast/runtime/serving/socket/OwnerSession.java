package dev.holdfast.runtime.serving.socket;

import org.jspecify.annotations.Nullable;

/** What one ownership remembers of a session. For the loop, but where noted. */
final class OwnerSession {
  /** A session that is no less behind after this long is given up, like a slow reader. */
  private static final int GAINLESS_SECONDS_MAX = 60;

  final long id;
  final OwnerStream stream;
  final Silence silence;

  /** Null until a batch or a row has told it. The worker reads it. */
  volatile @Nullable EntryRun entry;

  /** The last input whose turn has committed. The object's worker writes it. */
  volatile long committed;

  /** The last stored delivery that the entry node has acknowledged. The worker reads it. */
  volatile long delivered;

  /** The shard's second when the last {@link SilenceEvent} that has passed the gate was offered. */
  long sweptAtSecond;

  /** The last {@link InputBatch#attachment} that has been acted on. */
  long attachment;

  /** When its last batch came, or else when the ownership began. */
  long heardAtNanos;

  private long released;

  // For the worker: the fewest deliveries that it has been behind by since it fell behind, and
  // when.
  private long leastBehind;
  private long gainedAtSecond;

  OwnerSession(long id, int inheritedSilentSeconds, long heardAtNanos) {
    this.heardAtNanos = heardAtNanos;
    this.id = id;
    stream = new OwnerStream(id);
    silence = new Silence(inheritedSilentSeconds);
  }

  /** For the worker. */
  boolean isBehind() {
    return leastBehind > 0;
  }

  /** For the worker: notes how far behind it is, and returns whether it may yet catch up. */
  boolean gainsGround(long deliveriesBehind, long second) {
    if (!isBehind() || deliveriesBehind < leastBehind) {
      leastBehind = deliveriesBehind;
      gainedAtSecond = second;
    }
    return second - gainedAtSecond < GAINLESS_SECONDS_MAX;
  }

  void onReleased(long input) {
    released = Math.max(released, input);
  }

  Receipt receipt() {
    return stream.receiptFor(released);
  }
}
