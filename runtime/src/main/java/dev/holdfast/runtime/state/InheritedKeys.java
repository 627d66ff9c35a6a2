package dev.holdfast.runtime.state;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has other workers read a range of the store's keys, a page at a time. Each page must be earned by
 * misses, so a few misses never scan a huge map. For the object's worker.
 *
 * <p>Until a hot object has all its request keys, each request asks the store, which halves its
 * pace. So those are read in several parts at once. See journal/the-best-host.md.
 */
final class InheritedKeys {
  private static final int KEYS_PER_PAGE = 4096;
  private static final int PAGE_BYTES_MAX = 1 << 20;
  private static final int MISSES_PER_PAGE = 64;

  /** A part waits for a worker about as long as it reads, so these take two cores. */
  private static final int PARTS_OF_REQUEST_KEYS = 4;

  private final KeyHash hash;
  private final List<Part> parts = new ArrayList<>(1);
  private final int partsMax;
  private int missesUntilPage;

  /** A range that has yet to be read. Its reader touches nothing but {@link #page}. */
  private static final class Part {
    Key from;
    Key end;
    boolean hasHadFullPage;
    boolean isReading;
    volatile @Nullable Page page;

    Part(Key from, Key end) {
      this.from = from;
      this.end = end;
    }
  }

  /** The hashes of some keys in a row. */
  private static final class Page {
    long[] hashes = new long[16];
    int count;
    long bytes;

    /** Null if its range has no more. */
    @Nullable Key next;

    boolean add(Key key, long hashed, int valueBytes) {
      hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 4 * count);
      hashes[count++] = hashed;
      bytes += key.length() + valueBytes;
      next = count == KEYS_PER_PAGE || bytes >= PAGE_BYTES_MAX ? key.successor() : null;
      return next == null;
    }
  }

  /** {@code from} is null if there are none. */
  InheritedKeys(KeyHash hash, @Nullable Key from, Key end) {
    this.hash = hash;
    partsMax = from != null && Layout.isRequestKey(from) ? PARTS_OF_REQUEST_KEYS : 1;
    if (from != null) {
      parts.add(new Part(from, end));
    }
  }

  boolean areRead() {
    return parts.isEmpty();
  }

  /** Whether the store may have this key, though its hash has not been passed on. */
  boolean mayInclude(Key key) {
    for (int i = 0; i < parts.size(); i++) {
      if (key.isIn(parts.get(i).from, parts.get(i).end)) {
        return true;
      }
    }
    return false;
  }

  /** A page waits for its object's next turn, which may never come. */
  long weightBytes() {
    long bytes = 0;
    for (int i = 0; i < parts.size(); i++) {
      bytes += parts.get(i).isReading ? (long) KEYS_PER_PAGE * Long.BYTES : 0;
    }
    return bytes;
  }

  /** Lets go of its pages. What it says afterwards means nothing. */
  void giveUp() {
    parts.clear();
  }

  void onMiss() {
    missesUntilPage = Math.max(0, missesUntilPage - 1);
  }

  /** Has another page read if that is earned, and passes on the hashes of those that are done. */
  void advance(ObjectStore store, Executor workers, LongConsumer onHash) {
    for (int i = 0; i < parts.size() && missesUntilPage == 0; i++) {
      if (!parts.get(i).isReading) {
        Collections.rotate(parts, -i - 1);
        beginPage(parts.getLast(), store, workers);
      }
    }
    for (int i = parts.size() - 1; i >= 0; i--) {
      Part part = parts.get(i);
      Page page = part.page;
      if (page != null) {
        for (int at = 0; at < page.count; at++) {
          onHash.accept(page.hashes[at]);
        }
        if (page.next == null) {
          parts.remove(i);
        } else {
          part.from = page.next;
          part.page = null;
          part.hasHadFullPage = true;
          part.isReading = false;
        }
      }
    }
  }

  private void beginPage(Part part, ObjectStore store, Executor workers) {
    if (part.hasHadFullPage && parts.size() < partsMax) {
      split(part);
    }
    missesUntilPage = MISSES_PER_PAGE / parts.size();
    part.isReading = true;
    Key from = part.from;
    Key end = part.end;
    workers.execute(() -> part.page = read(store, from, end));
  }

  /**
   * Nothing says how keys are spread. An empty half costs one look, and the other is split again.
   */
  private void split(Part part) {
    Key from = part.from;
    int length = Math.max(from.length(), part.end.length());
    byte[] sum = numberOf(from, length).add(numberOf(part.end, length)).shiftRight(1).toByteArray();
    var middle = new Key(Arrays.copyOfRange(sum, sum.length - length, sum.length));
    if (from.isBelow(middle) && middle.isBelow(part.end)) {
      parts.add(new Part(middle, part.end));
      part.end = middle;
    }
  }

  /** A request key never begins with a zero, so the mean of two numbers is as long as they are. */
  private static BigInteger numberOf(Key key, int length) {
    return new BigInteger(1, Arrays.copyOf(key.bytes(), length));
  }

  private @Nullable Page read(ObjectStore store, Key from, Key end) {
    var page = new Page();
    try {
      store.scan(from, end, (key, value) -> page.add(key, hash.of(key), value.length));
      return page;
    } catch (ObjectState.Fenced _) {
      return null;
    }
  }
}
