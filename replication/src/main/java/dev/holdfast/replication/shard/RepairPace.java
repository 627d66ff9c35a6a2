package dev.holdfast.replication.shard;

import dev.holdfast.replication.log.ShardLog;
import java.util.function.BooleanSupplier;

/**
 * How fast one replica is sent what it has missed: twice as fast as the shard writes, and on top of
 * that as fast as the node's {@link RepairCredit} allows. So it gains on the shard, however hot
 * that is and however low the rate of repair is set. Each transfer has its own, so that no earlier
 * write pays for it.
 */
final class RepairPace {
  /** With one, a replica that gets the log would only keep its distance. */
  private static final int BYTES_PER_BYTE_WRITTEN = 2;

  enum Payment {
    NOT_YET,
    FREE,
    ON_CREDIT
  }

  private final Replica replica;
  private final BooleanSupplier isWaiting;
  private final ShardLog log;
  private long writtenSeen;
  private long prepaid;
  private boolean awaitsCredit;
  private boolean hasCredit;

  /** A shard that {@code isWaiting} for this replica has no live traffic to yield to. */
  RepairPace(Replica replica, BooleanSupplier isWaiting) {
    this.replica = replica;
    this.isWaiting = isWaiting;
    log = replica.copy.log();
    writtenSeen = log.totalWeight();
  }

  /** Whether so many bytes need no credit now. */
  boolean isFree(int bytes) {
    // Payment lapses, or a member that was away would be sent all that it missed in one burst.
    long prepaidMax = Math.max(replica.host.settings.windowBytes(), bytes);
    prepaid =
        Math.clamp(
            prepaid + BYTES_PER_BYTE_WRITTEN * (log.totalWeight() - writtenSeen), 0, prepaidMax);
    writtenSeen = log.totalWeight();
    return prepaid >= bytes || isWaiting.getAsBoolean();
  }

  /**
   * Tries to pay for some rows or entries. If it cannot yet, the caller tries again at the
   * replica's next flush, which both a write and credit bring.
   */
  Payment pay(int bytes, boolean mayUseCredit) {
    if (isFree(bytes)) {
      prepaid = Math.max(0, prepaid - bytes);
      return Payment.FREE;
    }
    if (mayUseCredit && !hasCredit && !awaitsCredit) {
      awaitsCredit = true;
      replica.host.repairCredit.spend(bytes, this::onCredit);
    }
    if (mayUseCredit && hasCredit) {
      hasCredit = false;
      return Payment.ON_CREDIT;
    }
    return Payment.NOT_YET;
  }

  private void onCredit() {
    awaitsCredit = false;
    hasCredit = true;
    replica.flushSoon();
  }
}
