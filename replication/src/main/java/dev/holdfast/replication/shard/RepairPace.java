package dev.holdfast.replication.shard;

import dev.holdfast.replication.log.ShardLog;

/**
 * How fast one replica is sent what it has missed: twice as fast as the shard writes, and on top of
 * that as fast as the node's {@link RepairCredit} allows. So it gains on the shard, however hot
 * that is and however low the rate of repair is set.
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
  private final ShardLog log;
  private long writtenSeen;
  private long prepaid;
  private boolean awaitsCredit;
  private boolean hasCredit;

  RepairPace(Replica replica) {
    this.replica = replica;
    log = replica.copy.log();
    writtenSeen = log.totalWeight();
  }

  /**
   * Tries to pay for rows or entries that weigh so much, and take so many bytes to send. If it
   * cannot yet, the caller tries again at the replica's next flush, which both a write and credit
   * bring.
   */
  Payment pay(long weight, int wireBytes, boolean mayUseCredit) {
    // Payment lapses, or a member that was away would be sent all that it missed in one burst.
    long prepaidMax = Math.max(replica.host.settings.windowBytes(), weight);
    prepaid =
        Math.clamp(
            prepaid + BYTES_PER_BYTE_WRITTEN * (log.totalWeight() - writtenSeen), 0, prepaidMax);
    writtenSeen = log.totalWeight();
    if (prepaid >= weight || isShardWaiting()) {
      prepaid = Math.max(0, prepaid - weight);
      return Payment.FREE;
    }
    if (mayUseCredit && !hasCredit && !awaitsCredit) {
      awaitsCredit = true;
      replica.host.repairCredit.spend(wireBytes, this::onCredit);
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

  /** A shard that has no majority without this replica has no live traffic to yield to. */
  private boolean isShardWaiting() {
    return replica.status().inSync().size() <= replica.record().voters().size() / 2;
  }
}
