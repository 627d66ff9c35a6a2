package dev.holdfast.faults.check;

import java.util.function.IntPredicate;

/** Binary search by index. */
public final class Search {
  private Search() {}

  /** Counts the indexes below {@code size} that pass a test which, once it fails, keeps failing. */
  public static int count(int size, IntPredicate test) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
