package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One read of the first rows of any number of {@link Overflow}s. Their rows lie among each other,
 * so a read for each would pass all the others' rows, and the work would grow as the square of
 * their number. It goes from the loop to a worker and back, and only one of them has it at a time.
 */
public final class ReadBack {
  private final BiFunction<Key, byte[], @Nullable Overflow> overflowOf;
  private final Map<Overflow, Part> parts = new LinkedHashMap<>();
  private long bytes;

  /** The range that is read for one overflow. It is cut short once it has enough rows. */
  private static final class Part {
    final Key from;
    final Key end;
    Key to;
    long leftBytes;

    Part(Overflow overflow, long bytesMax) {
      from = overflow.from();
      end = overflow.to();
      to = end;
      leftBytes = bytesMax;
    }

    void endBy(Key key) {
      to = key.isBelow(from) ? from : to.min(key);
    }
  }

  /** Makes an empty read. A worker asks {@code overflowOf} which overflow a row would be in. */
  public ReadBack(BiFunction<Key, byte[], @Nullable Overflow> overflowOf) {
    this.overflowOf = overflowOf;
  }

  /** Asks for about {@code bytesMax} of an overflow's rows, unless it is being read already. */
  public ReadBack add(Overflow overflow, long bytesMax) {
    if (!overflow.isEmpty() && !overflow.isBeingRead()) {
      overflow.setBeingRead(true);
      parts.put(overflow, new Part(overflow, bytesMax));
    }
    return this;
  }

  /** Returns whether there is nothing to read. */
  public boolean isEmpty() {
    return parts.isEmpty();
  }

  /**
   * On a worker. It leaps over the stretches in which no part wants a row, and stops at a full
   * page, so that some parts may get nothing.
   */
  Page read(ShardStore store) {
    var ahead = new ArrayDeque<Part>();
    parts.values().stream().sorted(Comparator.comparing(part -> part.from)).forEach(ahead::add);
    Key end = parts.values().stream().map(part -> part.end).max(Key::compareTo).orElseThrow();
    var page = new Page(ahead.element().from, end, new TreeMap<>());
    var open = new PriorityQueue<Part>(Comparator.comparing((Part part) -> part.end).reversed());
    // A scan that leaves a part open has come to the end of the rows.
    while (open.isEmpty() && !ahead.isEmpty()) {
      Part first = ahead.remove();
      open.add(first);
      store.scan(
          first.from,
          end,
          (key, value) -> {
            while (!ahead.isEmpty() && !key.isBelow(ahead.element().from)) {
              open.add(ahead.remove());
            }
            take(key, value, page);
            Key next = key.successor();
            if (bytes > Window.PAGE_BYTES_MAX) {
              parts.values().forEach(part -> part.endBy(next));
              ahead.clear();
            }
            while (!open.isEmpty() && !next.isBelow(open.element().to)) {
              open.remove();
            }
            return !open.isEmpty();
          });
    }
    return page;
  }

  /**
   * Takes what has been read out of the overflows, and leaves only those rows in the page. An
   * overflow that has got earlier rows meanwhile must be read again.
   */
  void finish(Page page, Window<?> window) {
    parts.keySet().forEach(overflow -> overflow.setBeingRead(false));
    parts.entrySet().removeIf(part -> !part.getKey().from().equals(part.getValue().from));
    page.rows().entrySet().removeIf(row -> partOf(row.getKey(), row.getValue()) == null);
    parts.forEach((overflow, part) -> window.unspillBelow(part.to, overflow));
  }

  private void take(Key key, byte[] value, Page page) {
    Part part = partOf(key, value);
    if (part != null) {
      page.rows().put(key, value);
      bytes += Row.weigh(key, value);
      part.leftBytes -= Row.weigh(key, value);
      if (part.leftBytes < 0) {
        part.endBy(key.successor());
      }
    }
  }

  private @Nullable Part partOf(Key key, byte[] value) {
    Overflow overflow = overflowOf.apply(key, value);
    Part part = overflow == null ? null : parts.get(overflow);
    return part != null && key.isIn(part.from, part.to) ? part : null;
  }
}
