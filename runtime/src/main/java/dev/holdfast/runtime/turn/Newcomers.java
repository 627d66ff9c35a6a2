package dev.holdfast.runtime.turn;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lets go early of objects that are used only once, as the small queue and the ghost queue of the
 * S3-FIFO cache do. Kept until they were the least used, they would live just long enough for the
 * collector to move them to its old generation, and would push out objects that are in use. For the
 * loop only.
 */
final class Newcomers {
  private static final long STAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int GHOSTS = 1 << 13;

  /** Oldest first. One that is still busy when its time is up becomes an ordinary object. */
  private final ArrayDeque<Newcomer> queue = new ArrayDeque<>();

  /** The hashes of some objects that were let go. One that comes back is no newcomer. */
  private final long[] ghosts = new long[GHOSTS];

  private record Newcomer(Resident resident, long sinceNanos) {}

  /** Takes note of an object that has just been loaded. */
  void add(Resident resident, long nowNanos) {
    long hash = resident.address().hash();
    if (ghosts[slotOf(hash)] != hash) {
      queue.add(new Newcomer(resident, nowNanos));
    }
  }

  /** Gives {@code evict} each object that has had one event, and whose time is up. */
  void evictUnused(long nowNanos, Consumer<Resident> evict) {
    while (!queue.isEmpty() && nowNanos - queue.peek().sinceNanos >= STAY_NANOS) {
      Resident resident = queue.remove().resident;
      if (resident.events() <= 1 && !resident.host().isFenced() && resident.isEvictable()) {
        long hash = resident.address().hash();
        ghosts[slotOf(hash)] = hash;
        evict.accept(resident);
      }
    }
  }

  private static int slotOf(long hash) {
    return (int) hash & (GHOSTS - 1);
  }
}
