package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A show's seats. Their states are stored in small pages, so that a change logs 64 bytes and yet
 * the largest show loads in one short scan. Questions are answered from a copy in memory, which is
 * safe because a turn that fails takes its instance with it. The copy has only the pages that are
 * stored, so a vast show with few seats taken is small.
 */
final class Seats {
  private static final int PAGE_BYTES = 64;
  private static final int SEATS_PER_PAGE = PAGE_BYTES * SeatMap.SEATS_PER_BYTE;

  private final OrderedMap<Integer, byte[]> pages; // a page that is absent is all free
  private final OrderedMap<Integer, Long> lastHeldAt; // by seat; stale while the seat is free
  private final Map<Integer, SeatMap> copies = new HashMap<>(); // by page
  private int size;
  private int held;
  private int sold;

  Seats(Context show) {
    pages = show.map("pages", Integer.class, byte[].class);
    lastHeldAt = show.map("holders", Integer.class, Long.class);
  }

  /** Builds the copy in memory, for a show of {@code size} seats. */
  void load(int size) {
    this.size = size;
    for (Map.Entry<Integer, byte[]> stored : pages.entries()) {
      var page = new SeatMap(stored.getValue().clone());
      copies.put(stored.getKey(), page);
      tally(page, 1);
    }
  }

  boolean exist(int... seats) {
    for (int seat : seats) {
      if (seat < 0 || seat >= size) {
        return false;
      }
    }
    return true;
  }

  boolean areFree(int[] seats) {
    for (int seat : seats) {
      if (state(seat) != SeatState.FREE) {
        return false;
      }
    }
    return true;
  }

  void mark(int[] seats, SeatState state) {
    for (int i = 0; i < seats.length; i++) {
      int number = seats[i] / SEATS_PER_PAGE;
      SeatMap page = copies.computeIfAbsent(number, _ -> new SeatMap(new byte[PAGE_BYTES]));
      tally(page, -1);
      page.set(seats[i] % SEATS_PER_PAGE, state);
      tally(page, 1);
      // Friends sit together, and so share a page.
      if (i + 1 == seats.length || seats[i + 1] / SEATS_PER_PAGE != number) {
        pages.put(number, page.bytes());
      }
    }
  }

  /** Records whose seats these now are. */
  void assign(Hold hold) {
    for (int seat : hold.seats()) {
      lastHeldAt.put(seat, hold.heldAt());
    }
  }

  SeatState state(int seat) {
    SeatMap page = copies.get(seat / SEATS_PER_PAGE);
    return page == null ? SeatState.FREE : page.get(seat % SEATS_PER_PAGE);
  }

  /** Returns the {@code heldAt} of the hold that has the seat, unless it is free. */
  Optional<Long> holder(int seat) {
    return state(seat) == SeatState.FREE ? Optional.empty() : lastHeldAt.get(seat);
  }

  int count(SeatState state) {
    return switch (state) {
      case FREE -> size - held - sold;
      case HELD -> held;
      case SOLD -> sold;
    };
  }

  /** Returns the whole map, as a {@link SeatMap} packs it. */
  byte[] packed() {
    var packed = new byte[Math.ceilDiv(size, SeatMap.SEATS_PER_BYTE)];
    copies.forEach((number, page) -> page.copyTo(packed, number * PAGE_BYTES));
    return packed;
  }

  private void tally(SeatMap page, int sign) {
    held += sign * page.held();
    sold += sign * page.sold();
  }
}
