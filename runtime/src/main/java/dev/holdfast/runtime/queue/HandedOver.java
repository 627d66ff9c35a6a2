package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.state.Key;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Items that an outbox has handed over, by their numbers. New items come in rising order, and so
 * does a backlog, so each has a ring in which an item knows its own place. An outcome then looks
 * nothing up: it comes so long after its item that every step of a lookup would miss the caches.
 */
final class HandedOver<T extends Outbox.Item> extends Taken {
  private static final Outbox.Item[] NO_ITEMS = {};
  private static final long[] NO_COUNTS = {};

  /** An empty ring keeps this many places. */
  private static final int PLACES_KEPT = 64;

  private final Ring newest = new Ring();
  private @Nullable Ring older;

  /** Those that fit no ring's order, or have stayed far longer than their neighbours. */
  private @Nullable NavigableMap<ItemNumber, T> strays;

  /** Null while it is not known. */
  private @Nullable Key first;

  /** Items of one ownership, in rising order, with gaps where some have left. */
  final class Ring {
    private Outbox.@Nullable Item[] items = NO_ITEMS;
    private long[] counts = NO_COUNTS;
    private long ownership;

    // Places wrap around, so only their differences count. The head's is never a gap.
    private int head;
    private int tail;
    private int held;

    private boolean accepts(ItemNumber number) {
      return held == 0
          || (number.ownership() == ownership && number.count() > counts[index(tail - 1)]);
    }

    private void add(T item) {
      if (tail - head == items.length) {
        makeRoom();
      }
      ownership = item.number().ownership();
      items[index(tail)] = item;
      counts[index(tail)] = item.number().count();
      item.ring = this;
      item.place = tail++;
      held++;
    }

    private void remove(Outbox.Item item) {
      items[index(item.place)] = null;
      item.ring = null;
      held--;
      while (head != tail && items[index(head)] == null) {
        head++;
        first = null;
      }
      if (held == 0 && items.length > PLACES_KEPT) {
        items = NO_ITEMS;
        counts = NO_COUNTS;
      }
    }

    private @Nullable T find(ItemNumber number) {
      int low = 0;
      int high = number.ownership() == ownership ? tail - head : 0;
      while (low < high) {
        int middle = (low + high) >>> 1;
        long count = counts[index(head + middle)];
        if (count == number.count()) {
          return at(head + middle);
        } else if (count < number.count()) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return null;
    }

    private @Nullable ItemNumber lowest() {
      return held == 0 ? null : new ItemNumber(ownership, counts[index(head)]);
    }

    /** One item that hangs must not keep a place for each that has come and gone behind it. */
    private void makeRoom() {
      if (items.length > PLACES_KEPT && held <= items.length / 8) {
        T oldest = Objects.requireNonNull(at(head));
        strays().put(oldest.number(), oldest);
        remove(oldest);
        if (tail - head < items.length) {
          return;
        }
      }
      var moreItems = new Outbox.@Nullable Item[Math.max(2, 2 * items.length)];
      var moreCounts = new long[moreItems.length];
      for (int place = head; place != tail; place++) {
        moreItems[place & (moreItems.length - 1)] = items[index(place)];
        moreCounts[place & (moreItems.length - 1)] = counts[index(place)];
      }
      counts = moreCounts;
      items = moreItems;
    }

    @SuppressWarnings("unchecked") // Only items of the type are added.
    private @Nullable T at(int place) {
      return (T) items[index(place)];
    }

    private int index(int place) {
      return place & (items.length - 1);
    }
  }

  /** Adds an item whose number it does not have. */
  void add(T item) {
    ItemNumber number = item.number();
    if (newest.accepts(number)) {
      first = newest.held == 0 ? null : first;
      newest.add(item);
    } else {
      Invariant.check(find(number) == null, "a row was taken twice");
      first = null;
      older = older == null ? new Ring() : older;
      if (older.accepts(number)) {
        older.add(item);
      } else {
        strays().put(number, item);
      }
    }
    size++;
  }

  /** Removes an item that it has. */
  void remove(T item) {
    HandedOver<?>.Ring ring = item.ring;
    if (ring != null) {
      ring.remove(item);
    } else {
      strays().remove(item.number());
      first = null;
    }
    size--;
  }

  @Nullable T find(ItemNumber number) {
    T item = newest.find(number);
    item = item != null || older == null ? item : older.find(number);
    return item != null || strays == null ? item : strays.get(number);
  }

  @Override
  boolean contains(Key key) {
    return find(ItemNumber.read(new Decoder(key.bytes()))) != null;
  }

  @Override
  Key first() {
    if (first == null) {
      ItemNumber lowest = lower(newest.lowest(), older == null ? null : older.lowest());
      lowest = lower(lowest, strays == null || strays.isEmpty() ? null : strays.firstKey());
      first = Objects.requireNonNull(lowest).toKey();
    }
    return first;
  }

  private NavigableMap<ItemNumber, T> strays() {
    if (strays == null) {
      strays = new TreeMap<>();
    }
    return strays;
  }

  private static @Nullable ItemNumber lower(@Nullable ItemNumber one, @Nullable ItemNumber other) {
    return one == null || (other != null && one.isAfter(other)) ? other : one;
  }
}
