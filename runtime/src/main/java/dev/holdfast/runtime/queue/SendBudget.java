package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's room for one sort of item, such as one kind of call. It bounds the memory of what
 * objects have handed over to be sent. All else waits on disk. Any thread may use it.
 *
 * <p>No send budget may hold more than it leaves free of the node's room, and no object more than
 * it leaves free of the send budget's. A reserve is kept for objects that have waited their turn,
 * and all backlogs together leave a part to new items.
 */
public final class SendBudget {
  /** Timers hand nothing over, so theirs always has room. */
  public static final SendBudget TIMERS = of("#timers", Long.MAX_VALUE);

  private static final int RESERVED_PART = 16;
  private static final int NEW_ITEMS_PART = 2;
  private static final int CROWDED_PART = 5;

  /** An activation cannot be evicted while it has items handed over. */
  private static final int ACTIVATION_BYTES = 4096;

  private static final int ACTIVATIONS_MIN = 64;

  // All workers share a send budget's counts, so a large share is rounded up, and seldom changes
  // them.
  private static final int EXACT_BYTES_MAX = 64 << 10;
  private static final int SLACK_PART = 64;

  /** What the application's jar makes of a send budget. */
  public enum Status {
    OPEN,
    /** Its items wait for another jar. */
    UNKNOWN,
    /** Its items stay stored, in case an earlier jar comes back, but nothing waits for them. */
    RETIRED
  }

  private final String destination;
  private final Status status;
  private final long bytesMax;
  private final long activationBytes;
  private final AtomicLong nodeFreeBytes;
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong allBacklogsBytes = new AtomicLong();

  /**
   * Makes a send budget that holds nothing.
   *
   * @param destination send budgets that have the same one share a {@link Tally}
   * @param nodeFreeBytes what is left of the room that it shares with other send budgets
   */
  public SendBudget(String destination, Status status, long bytesMax, AtomicLong nodeFreeBytes) {
    this.destination = destination;
    this.status = status;
    this.bytesMax = bytesMax;
    this.nodeFreeBytes = nodeFreeBytes;
    activationBytes = Math.min(ACTIVATION_BYTES, bytesMax / ACTIVATIONS_MIN);
  }

  /** Makes a send budget that shares its room with no other. */
  public static SendBudget of(String destination, long bytesMax) {
    return new SendBudget(destination, Status.OPEN, bytesMax, new AtomicLong(Long.MAX_VALUE));
  }

  /** Returns where its items go. */
  public String destination() {
    return destination;
  }

  /** Returns what the jar makes of it. */
  public Status status() {
    return status;
  }

  /** Returns the most that it may hold. */
  public long bytesMax() {
    return bytesMax;
  }

  /** Returns whether it holds so much that some object may soon be refused room. */
  public boolean isCrowded() {
    return bytes.get() >= bytesMax / CROWDED_PART;
  }

  /** At rest: checks that all its room has been given back. */
  public void checkAtRest() {
    Invariant.check(bytes.get() == 0, "the send budget for " + destination + " holds " + bytes);
  }

  /** Returns whether to wake one more object that waits for room, when so many are on their way. */
  boolean hasRoomAfter(int objects) {
    return status != Status.UNKNOWN && freeBytesForBacklogs() > objects * activationBytes;
  }

  boolean hasAnyRoom() {
    return status == Status.OPEN && freeBytes() > 0;
  }

  private long freeBytesForBacklogs() {
    long free = freeBytes();
    long all = free + bytes.get();
    return Math.min(free, all - all / NEW_ITEMS_PART - allBacklogsBytes.get());
  }

  private long freeBytes() {
    return Math.min(bytesMax, nodeFreeBytes.get()) - bytes.get();
  }

  /**
   * What one activation holds of a send budget. The loop closes it, and only its worker does the
   * rest.
   */
  final class Share {
    private long heldBytes;

    /** The part of that which is a backlog. */
    private long backlogBytes;

    /** What the send budget counts: what is held, or a little more. */
    private long roundedBytes;

    private boolean closed;

    /** Its last item left no room, not even the reserve, so it must wait its turn for the next. */
    private boolean tookTheRest;

    /** Returns whether it may take another item, and would still if it held {@code slack} more. */
    boolean hasRoom(boolean hasWaited, long slackBytes) {
      long free = status == Status.OPEN ? freeBytes() : 0;
      if (heldBytes == 0 && (hasWaited || tookTheRest)) {
        return hasWaited && free > 0;
      }
      return free - (free + bytes.get()) / RESERVED_PART > heldBytes + slackBytes;
    }

    long heldBytes() {
      return heldBytes;
    }

    long backlogBytes() {
      return backlogBytes;
    }

    void add(long change, boolean isBacklog) {
      if (isBacklog) {
        addBacklog(change);
      }
      heldBytes += change;
      long slackBytes = heldBytes < EXACT_BYTES_MAX ? 0 : heldBytes / SLACK_PART;
      if (heldBytes > roundedBytes || heldBytes + 2 * slackBytes < roundedBytes) {
        round(heldBytes + slackBytes);
      }
    }

    synchronized void close() {
      charge(-chargedBytes(roundedBytes));
      allBacklogsBytes.addAndGet(-chargedBytes(backlogBytes));
      closed = true;
    }

    private synchronized void round(long newBytes) {
      long before = chargedBytes(roundedBytes);
      roundedBytes = newBytes;
      charge(chargedBytes(roundedBytes) - before);
    }

    private synchronized void addBacklog(long change) {
      allBacklogsBytes.addAndGet(chargedBytes(backlogBytes + change) - chargedBytes(backlogBytes));
      backlogBytes += change;
    }

    private long chargedBytes(long itemBytes) {
      return closed || itemBytes == 0 ? 0 : activationBytes + itemBytes;
    }

    private void charge(long change) {
      bytes.addAndGet(change);
      nodeFreeBytes.addAndGet(-change);
      if (change > 0) {
        tookTheRest = freeBytes() <= 0;
      }
    }
  }
}
