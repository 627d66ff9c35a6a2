package dev.holdfast.runtime.admission;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one activation holds, and whether it is within its share of memory and of time. */
public final class Admission {
  private static final int LARGE_INSTANCE_PART = 64;

  private final ShardRoom shard;
  private final Budget arrivals;
  private final Budget results;
  private final Budget footprint;
  private final Credits credits;

  /** The shortage of disk in which its next own turn was found to free nothing. */
  private volatile int heldInShortage;

  /** Makes the account of an object that holds nothing. */
  public Admission(ShardRoom shard, ObjectAddress object) {
    this.shard = shard;
    arrivals = shard.arrivals.share();
    results = shard.results.share();
    footprint = shard.busyObjects.share();
    credits = new Credits(object, shard.node);
  }

  /** For the loop: returns why there is no room for an arrival, or null if there is. */
  public @Nullable Refusal whyNoRoomFor(int weightBytes, boolean mayWrite) {
    shard.refresh();
    if (mayWrite && !shard.logHasRoom(true)) {
      return Refusal.LOG_FULL;
    }
    if (!arrivals.fits(weightBytes)) {
      return arrivals.bytes() > 0 ? Refusal.OBJECT_FULL : Refusal.NODE_FULL;
    }
    return whyNoRoomForResults();
  }

  /**
   * For the loop: returns whether an arrival must not join the object's queue.
   *
   * @param stuck whether others already wait behind a turn that shows no sign of ending
   */
  public boolean isOverloaded(boolean stuck, long nowNanos) {
    boolean overloaded = stuck || credits.isSwamped(nowNanos);
    if (overloaded) {
      shard.node.onOverload(nowNanos);
    }
    return overloaded;
  }

  /** For any thread: returns why no batch may begin, or null if one may. */
  public @Nullable Refusal whyNoRoomForResults() {
    if (results.fits(0)) {
      return null;
    }
    return results.bytes() > 0 ? Refusal.OBJECT_FULL : Refusal.NODE_FULL;
  }

  /** For any thread: returns whether the log has room for a turn. New writes stop first. */
  public boolean logHasRoom(boolean forNewWrite) {
    return shard.logHasRoom(forNewWrite);
  }

  /** For any thread: returns whether the log and the disks have room for a timer or an answer. */
  public boolean hasRoomForOwnWork() {
    return shard.logHasRoom(false)
        && (!shard.isOutOfDisk()
            || (heldInShortage != shard.shortages() && !shard.node.lastReserve.isSpent()));
  }

  /**
   * For the worker: returns whether the disks take the turn of a timer or an answer. If not, it
   * must be undone, and the object's own work waits until they have room.
   *
   * @param freedBytes by how much the turn shrinks the store
   */
  public boolean maySaveOwnWork(long turnBytes, LongSupplier freedBytes) {
    boolean may =
        !shard.isOutOfDisk()
            || turnBytes == 0
            || shard.node.lastReserve.take(turnBytes, freedBytes.getAsLong());
    if (!may) {
      heldInShortage = shard.shortages();
    }
    return may;
  }

  /** For any thread: returns whether an arrival may have the first turn, which loads the object. */
  public boolean mayLoad() {
    return shard.busyObjects.fits(0);
  }

  /** For the loop: returns the credits, which must hear how the object's queue moves. */
  public Credits credits() {
    return credits;
  }

  /** Counts arrivals that are admitted, or that are answered if the change is negative. */
  public void addArrivalBytes(long change) {
    arrivals.add(change);
  }

  /** Counts a batch that is sealed, or that has passed the gate if the change is negative. */
  public void addResultBytes(long change) {
    results.add(change);
  }

  /** Sets how much memory the activation keeps from being evicted. */
  public void setBusyBytes(long bytes) {
    // Without a cap, one huge object would keep all others from being loaded.
    footprint.set(Math.min(bytes, shard.node.limits.nodeWaitingBytes()));
  }

  /**
   * The same, before a batch has ended. An instance that lacks room is dropped as the batch ends,
   * so until then it gets no other object refused.
   */
  public void expectBusyBytes(long instanceBytes, long objectBytes) {
    if (!lacksRoomForInstance(instanceBytes, objectBytes)) {
      setBusyBytes(objectBytes);
    }
  }

  /**
   * For any thread: returns whether a busy object should rather build its instance again than keep
   * others from being loaded. That is so only if the instance is large, and much of the object.
   */
  public boolean lacksRoomForInstance(long instanceBytes, long objectBytes) {
    long countedMax = shard.node.limits.nodeWaitingBytes();
    return instanceBytes > Math.max(countedMax / LARGE_INSTANCE_PART, objectBytes / 3)
        && !shard.leavesRoomToLoadAfter(Math.min(objectBytes, countedMax) - footprint.bytes());
  }

  /** Gives back all that an activation held, once nothing more can be added. */
  public void close() {
    arrivals.set(0);
    results.set(0);
    footprint.set(0);
    credits.close();
  }
}
