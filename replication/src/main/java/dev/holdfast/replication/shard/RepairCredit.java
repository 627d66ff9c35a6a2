package dev.holdfast.replication.shard;

import java.util.ArrayDeque;

/**
 * How fast this node may send or take snapshots and archived entries. Live writes use the credit up
 * first, down to a floor, so that repair yields to them and still always ends. A snapshot's sender
 * and receiver each spend their own, and the receiver holds back its receipt until it has, so the
 * busier of the two sets the pace.
 */
final class RepairCredit {
  /** Live writes can take all but one part in this many. */
  private static final int FLOOR_SHARE = 2;

  private final double bytesPerNano;

  /** A few for each transfer at most, since each waits for these before it goes on. */
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private double balance;
  private long lastNanos;
  private long lastLiveBytes;

  RepairCredit(long bytesPerSecond) {
    bytesPerNano = bytesPerSecond / 1e9;
  }

  /** Runs {@code then} once there is credit, in the order of asking. */
  void spend(int bytes, Runnable then) {
    waiting.add(() -> {
      balance -= bytes;
      then.run();
    });
    release();
  }

  /** {@code liveBytes} is the total so far of what live traffic has written. */
  void tick(long nanos, long liveBytes) {
    double ceiling = (nanos - lastNanos) * bytesPerNano;
    double earned = Math.max(ceiling - (liveBytes - lastLiveBytes), ceiling / FLOOR_SHARE);
    lastNanos = nanos;
    lastLiveBytes = liveBytes;
    // Unused credit lapses, or a quiet hour would pay for one enormous burst.
    balance = Math.min(balance, 0) + earned;
    release();
  }

  private void release() {
    while (balance > 0 && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
