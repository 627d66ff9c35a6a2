package dev.holdfast.server.store.buffer;

/**
 * Rows in the order of their keys, each key once. It is never changed.
 *
 * <p>The rows are packed into a few pages, as in a block of LevelDB's. Each has three varints (the
 * length of the prefix that its key shares with the one before, the length of the rest, and one
 * more than the length of its value), then the rest of the key, and then the value. Every few rows
 * there is a <em>restart point</em>, where the key is whole and a search can begin.
 *
 * @param restarts the restart points, each a page's index followed by {@link #OFFSET_BITS}
 * @param deleted the ranges in which nothing is left of what is older than this run
 * @param tier how many times its rows have been merged
 */
record SortedRun(
    byte[][] pages,
    int[] restarts,
    RunFilter filter,
    KeyRanges deleted,
    int rows,
    long bytes,
    int tier) {

  /** Every row starts within this many bits of its page, though it may end beyond them. */
  static final int OFFSET_BITS = 16;

  /** Roughly what a few small objects take. */
  static final int OVERHEAD_BYTES = 128;
}
