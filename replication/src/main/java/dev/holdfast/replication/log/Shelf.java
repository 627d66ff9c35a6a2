package dev.holdfast.replication.log;

/**
 * Scratch space, for undecided entries that a starting node finds and has no memory for (D8). No
 * restart keeps it. Its calls block even the loop, which is better than not starting at all.
 */
public interface Shelf {
  /** How much of what it recovers a node may hold in memory instead. */
  long heldBytesMax();

  /** Returns the place from which to {@link #get} the bytes. */
  long put(byte[] bytes);

  byte[] get(long place);

  void clear();
}
