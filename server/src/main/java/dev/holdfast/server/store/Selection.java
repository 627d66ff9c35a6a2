package dev.holdfast.server.store;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Steps through what a sieve had to say of a range of keys at one moment, in their order. It merges
 * sorted runs as it goes, so a reader who stops early pays for little.
 */
final class Selection {
  private static final Pages NO_PAGES = new Pages();

  private final Pages pages;
  private final ToIntFunction<byte[]> lastWrite;
  private final List<Range> deleted;
  private final PriorityQueue<IntBuffer> others;
  private @Nullable IntBuffer least;
  private byte @Nullable [] key;

  /**
   * From {@code from}, inclusive, to {@code to}, exclusive.
   *
   * @param after the sieve's last write before the range was deleted
   */
  record Range(byte[] from, byte[] to, int after) {
    static boolean anyHas(List<Range> ranges, byte[] key) {
      return anyUndoes(ranges, key, Pages.NONE);
    }

    /** Whether a range that has the key was deleted later than this write to it. */
    static boolean anyUndoes(List<Range> ranges, byte[] key, int write) {
      for (Range range : ranges) {
        if (write <= range.after
            && Arrays.compareUnsigned(range.from, key) <= 0
            && Arrays.compareUnsigned(key, range.to) < 0) {
          return true;
        }
      }
      return false;
    }
  }

  /**
   * Begins at the least key.
   *
   * @param runs of writes, each sorted by key, and with no key in common
   * @param deleted ranges in which nothing is left of what came before the sieve
   */
  Selection(
      Pages pages, List<IntBuffer> runs, ToIntFunction<byte[]> lastWrite, List<Range> deleted) {
    this.pages = pages;
    this.lastWrite = lastWrite;
    this.deleted = deleted;
    others = new PriorityQueue<>(this::compare);
    runs.stream().filter(IntBuffer::hasRemaining).forEach(others::add);
    least = others.poll();
    key = least == null ? null : pages.key(head(least));
  }

  static Selection ofNothing() {
    return new Selection(NO_PAGES, List.of(), _ -> Pages.NONE, List.of());
  }

  /** The key that comes next, or null at the end. */
  byte @Nullable [] key() {
    return key;
  }

  /**
   * Moves past {@link #key}, and returns the last write to it, or {@link Pages#NONE} if a deleted
   * range has undone that.
   */
  int take() {
    IntBuffer run = Objects.requireNonNull(least);
    int write = lastWrite.applyAsInt(Objects.requireNonNull(key));
    run.get();
    if (!run.hasRemaining()) {
      least = others.poll();
    } else if (!others.isEmpty() && compare(run, others.element()) > 0) {
      least = others.remove();
      others.add(run);
    }
    key = least == null ? null : pages.key(head(least));
    return write;
  }

  Pages pages() {
    return pages;
  }

  List<Range> deleted() {
    return deleted;
  }

  private int compare(IntBuffer a, IntBuffer b) {
    return pages.compareKeys(head(a), head(b));
  }

  private static int head(IntBuffer run) {
    return run.get(run.position());
  }
}
