package dev.holdfast.runtime.state;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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
  private static final int MISSES_PER_PAGE = 64;

  /** A part waits for a worker about as long as it reads, so these take two cores. */
  private static final int PARTS_OF_REQUEST_KEYS = 4;

  private final List<Part> parts = new ArrayList<>(1);
  private final int partsMax;
  private int missesUntilPage;

  /** Only the worker that reads its page uses it while {@link #isReading}. */
  private static final class Part {
    @Nullable Key unread;
    Key end;
    boolean hasHadFullPage;
    volatile boolean isReading;

    Part(Key unread, Key end) {
      this.unread = unread;
      this.end = end;
    }
  }

  /** {@code from} is null if there are none. */
  InheritedKeys(@Nullable Key from, Key end) {
    partsMax = from != null && Layout.isRequestKey(from) ? PARTS_OF_REQUEST_KEYS : 1;
    if (from != null) {
      parts.add(new Part(from, end));
    }
  }

  /** Once this is true, all that the readers did is visible. */
  boolean areRead() {
    return parts.isEmpty();
  }

  void onMiss() {
    missesUntilPage = Math.max(0, missesUntilPage - 1);
  }

  /** Has another page read if that is earned. Several workers may call {@code onPage} at once. */
  void advance(ObjectStore store, Executor workers, Consumer<Rows> onPage) {
    parts.removeIf(part -> !part.isReading && part.unread == null);
    for (int i = 0; i < parts.size() && missesUntilPage == 0; i++) {
      Part part = parts.get(i);
      Key from = part.isReading ? null : part.unread;
      if (from != null) {
        if (part.hasHadFullPage && parts.size() < partsMax) {
          split(part, from);
        }
        missesUntilPage = MISSES_PER_PAGE / parts.size();
        Collections.rotate(parts, -i - 1);
        part.isReading = true;
        workers.execute(() -> read(part, from, store, onPage));
      }
    }
  }

  /**
   * Nothing says how keys are spread. An empty half costs one look, and the other is split again.
   */
  private void split(Part part, Key from) {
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

  private static void read(Part part, Key from, ObjectStore store, Consumer<Rows> onPage) {
    var page = new Rows(KEYS_PER_PAGE);
    try {
      store.scan(from, part.end, page::add);
    } catch (ObjectState.Fenced _) {
      return;
    }
    onPage.accept(page);
    part.hasHadFullPage = page.isFull();
    part.unread = page.isFull() ? page.reached(part.end) : null;
    part.isReading = false;
  }
}
