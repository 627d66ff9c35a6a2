package dev.holdfast.runtime.admission;

import dev.holdfast.replication.Ownership;

/** One shard's share of its {@link NodeRoom}, and the room in its log, for one ownership. */
public final class ShardRoom {
  final NodeRoom node;
  final Budget arrivals;
  final Budget results;
  final Budget busyObjects;
  private final Ownership ownership;

  private volatile boolean logHasRoom = true;
  private volatile boolean logTakesNewWrites = true;
  private volatile boolean isOutOfDisk;

  /** How often it has run out. */
  private volatile int shortages;

  /** Makes the share of an ownership that begins now. */
  public ShardRoom(NodeRoom node, Ownership ownership) {
    this.node = node;
    this.ownership = ownership;
    arrivals = node.arrivals.shareForShard();
    results = node.results.shareForShard();
    busyObjects = node.busyObjects.shareForShard();
  }

  /** For the loop: asks the log how much room it has, on behalf of the workers. */
  public void refresh() {
    boolean takesNewWrites = ownership.hasRoomForNewWrites();
    boolean hasRoom = takesNewWrites || ownership.hasRoom();
    // Workers read these in every turn, and a needless write would cost each a cache miss.
    if (takesNewWrites != logTakesNewWrites || hasRoom != logHasRoom) {
      logTakesNewWrites = takesNewWrites;
      logHasRoom = hasRoom;
    }
  }

  /** An object's size is known only once it is loaded, so those admitted have a margin to grow. */
  public boolean mayLoadAnother() {
    return busyObjects.room() > node.limits.nodeWaitingBytes() / 4 * 3;
  }

  /** Returns whether arrivals or busy objects hold so much that others may soon be refused. */
  public boolean isCrowded() {
    return node.arrivals.bytes() > node.limits.nodeWaitingBytes() / 4 || !leavesRoomToLoadAfter(0);
  }

  boolean leavesRoomToLoadAfter(long moreBytes) {
    return busyObjects.room() - moreBytes > node.limits.nodeWaitingBytes();
  }

  /** Returns the node's room for alarms. */
  public AlarmRoom alarms() {
    return node.alarms;
  }

  /** Returns a share for arrivals that wait outside a mailbox. */
  public Budget shareForArrivals() {
    return arrivals.share();
  }

  /** For the loop: while the shard is out of disk, no turn is saved that adds to the store. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  public void setOutOfDisk(boolean isOut) {
    if (isOut && !isOutOfDisk) {
      shortages++;
    }
    isOutOfDisk = isOut;
  }

  boolean logHasRoom(boolean forNewWrite) {
    return forNewWrite ? logTakesNewWrites && !isOutOfDisk : logHasRoom;
  }

  boolean isOutOfDisk() {
    return isOutOfDisk;
  }

  int shortages() {
    return shortages;
  }
}
