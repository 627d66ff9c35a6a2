package dev.holdfast.server.store;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sieve's keys, each as its first write, in sorted runs and a short unsorted tail. A run is
 * sorted while its keys are still in the processor's cache, and spares a scan from looking at them
 * all.
 */
final class KeyOrder {
  private static final int RUN_KEYS = 8192;
  private static final int TAIL_KEYS_MIN = 8;

  private final Pages pages;
  private List<int[]> runs = List.of();
  private int[] tail = new int[TAIL_KEYS_MIN];
  private int tailKeys;

  /** The keys at one moment. Nothing that it shows is ever changed. */
  record View(Pages pages, List<int[]> runs, int[] tail, int tailKeys) {
    /** Returns sorted runs of the keys in a range. A null {@code to} is past all keys. */
    List<IntBuffer> between(byte[] from, byte @Nullable [] to) {
      var found = new ArrayList<IntBuffer>();
      for (int[] run : runs) {
        int start = countBelow(run, from);
        int end = to == null ? run.length : Math.max(start, countBelow(run, to));
        found.add(IntBuffer.wrap(run, start, end - start));
      }
      int[] latest =
          Arrays.stream(tail, 0, tailKeys)
              .filter(write -> pages.compareKey(write, from) >= 0)
              .filter(write -> to == null || pages.compareKey(write, to) < 0)
              .toArray();
      found.add(IntBuffer.wrap(KeySort.sort(pages, latest)));
      return found;
    }

    private int countBelow(int[] run, byte[] key) {
      int low = 0;
      int high = run.length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (pages.compareKey(run[middle], key) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  KeyOrder(Pages pages) {
    this.pages = pages;
  }

  /** Takes the first write to a key. */
  void add(int write) {
    if (tailKeys == tail.length) {
      tail = Arrays.copyOf(tail, 2 * tailKeys);
    }
    tail[tailKeys++] = write;
    if (tailKeys == RUN_KEYS) {
      runs = Stream.concat(runs.stream(), Stream.of(KeySort.sort(pages, tail))).toList();
      tail = new int[RUN_KEYS];
      tailKeys = 0;
    }
  }

  View view() {
    return new View(pages, runs, tail, tailKeys);
  }
}
