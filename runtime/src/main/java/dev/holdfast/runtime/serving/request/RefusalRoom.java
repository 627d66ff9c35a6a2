package dev.holdfast.runtime.serving.request;

import java.util.Arrays;

/**
 * Bounds what a node keeps under keys for requests that changed nothing, since anybody can make any
 * number of those. They take no more than its replicas have to spare, so they never use that up.
 * And no one holder takes more than it leaves for the others. Any thread may use it.
 */
public final class RefusalRoom {
  /** An owner whose own disk is short still serves, if its followers have room. */
  private static final long ROOM_BYTES_MIN = 64 << 20;

  /** Holders that fall into one slot share it. */
  private static final int SLOTS = 1021;

  /** Each lasts half a key's life, and a key is kept for at most two lives. */
  private static final int PERIODS = 5;

  private final long periodNanos;
  private final long[][] bytesByPeriod = new long[PERIODS][SLOTS];
  private final long[] bytesBySlot = new long[SLOTS];
  private long keptBytes;
  private long roomBytes = Long.MAX_VALUE;
  private int period;
  private long periodBeganAtNanos;

  /** Makes a room that has no bound until it hears of the disk. */
  public RefusalRoom(long keyLifeNanos, long nowNanos) {
    periodNanos = keyLifeNanos / 2;
    periodBeganAtNanos = nowNanos;
  }

  /** Takes what the disks have free beyond the point at which writes are refused. */
  public synchronized void onDiskChecked(long spareBytes) {
    roomBytes = Math.max(ROOM_BYTES_MIN, spareBytes);
  }

  /** Returns whether so much is kept that the size of the room may soon matter. */
  public synchronized boolean keepsMuch() {
    return keptBytes > ROOM_BYTES_MIN / 16;
  }

  /** Forgets what has expired. */
  public synchronized void tick(long nowNanos) {
    if (nowNanos - periodBeganAtNanos >= periodNanos) {
      periodBeganAtNanos = nowNanos;
      period = (period + 1) % PERIODS;
      long[] expired = bytesByPeriod[period];
      for (int slot = 0; slot < SLOTS; slot++) {
        bytesBySlot[slot] -= expired[slot];
        keptBytes -= expired[slot];
      }
      Arrays.fill(expired, 0);
    }
  }

  synchronized boolean hasRoomFor(String holder) {
    return bytesBySlot[slotOf(holder)] < roomBytes - keptBytes;
  }

  synchronized void charge(String holder, long bytes) {
    int slot = slotOf(holder);
    bytesByPeriod[period][slot] += bytes;
    bytesBySlot[slot] += bytes;
    keptBytes += bytes;
  }

  private static int slotOf(String holder) {
    return Math.floorMod(holder.hashCode(), SLOTS);
  }
}
