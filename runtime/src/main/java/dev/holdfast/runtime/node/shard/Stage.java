package dev.holdfast.runtime.node.shard;

/** How far a node has got with opening a shard. It is sent by position. */
public enum Stage {
  /** The node does not own it, or is still reading its head. */
  CLOSED,
  /** It waits for a backup's data. */
  SEALED,
  /** It has rows of an earlier format. */
  CONVERTING,
  /** So it has, and its disks have no room to convert them. */
  AWAITING_DISK,
  /** It takes requests. */
  OPEN,
  /** So it does, but it refuses writes for want of disk. */
  READ_ONLY
}
