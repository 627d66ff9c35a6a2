package dev.holdfast.bench.plan;

/** Seats side by side, which is all that buyers here ask for, packed into one number. */
public final class Block {
  /** Stands for any list of seats that is not a block. */
  public static final long NONE = -1;

  public static final int SEATS_MAX = 16;

  private Block() {}

  public static long of(int first, int count) {
    return (long) first << 8 | count;
  }

  public static int first(long block) {
    return (int) (block >> 8);
  }

  /** The seat after the last. */
  public static int end(long block) {
    return first(block) + (int) (block & 0xFF);
  }

  public static String describe(long block) {
    if (block == NONE) return "seats that nobody asked for";
    return "seats " + first(block) + " to " + (end(block) - 1);
  }
}
