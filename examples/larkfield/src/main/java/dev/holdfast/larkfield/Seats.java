package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import java.util.Map;
import java.util.Optional;

/**
 * A show's seats. Their states are stored in small pages, so that a change logs 64 bytes and yet
 * the largest show loads in one short scan. Questions are answered from a copy in memory, which is
 * safe because a turn that fails takes its instance with it.
 */
final class Seats {
  private static final int PAGE_BYTES = 64;
  private static final int SEATS_PER_PAGE = PAGE_BYTES * SeatMap.SEATS_PER_BYTE;

  private final OrderedMap<Integer, byte[]> pages; // a page that is absent is all free
  private final OrderedMap<Integer, Long> lastHeldAt; // by seat; stale while the seat is free
  private SeatMap map = new SeatMap(new byte[0]);
  private int size;

  Seats(Context show) {
    pages = show.map("pages", Integer.class, byte[].class);
    lastHeldAt = show.map("holders", Integer.class, Long.class);
  }

  /** Builds the copy in memory, for a show of {@code size} seats. */
  void load(int size) {
    var packed = new byte[Math.ceilDiv(size, SeatMap.SEATS_PER_BYTE)];
    for (Map.Entry<Integer, byte[]> page : pages.entries()) {
      byte[] bytes = page.getValue();
      System.arraycopy(bytes, 0, packed, page.getKey() * PAGE_BYTES, bytes.length);
    }
    this.map = new SeatMap(packed);
    this.size = size;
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
      if (map.get(seat) != SeatState.FREE) {
        return false;
      }
    }
    return true;
  }

  void mark(int[] seats, SeatState state) {
    for (int seat : seats) {
      map.set(seat, state);
    }
    int written = -1;
    for (int seat : seats) {
      int page = seat / SEATS_PER_PAGE;
      if (page != written) { // Friends sit together, and so share a page.
        pages.put(page, map.bytes(page * PAGE_BYTES, PAGE_BYTES));
        written = page;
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
    return map.get(seat);
  }

  /** Returns the id of the hold that has the seat, unless it is free. */
  Optional<String> holder(int seat) {
    return state(seat) == SeatState.FREE ? Optional.empty() : lastHeldAt.get(seat).map(Hold::idOf);
  }

  int count(SeatState state) {
    return switch (state) {
      case FREE -> size - map.held() - map.sold();
      case HELD -> map.held();
      case SOLD -> map.sold();
    };
  }

  /** Returns the whole map, as a {@link SeatMap} packs it. */
  byte[] packed() {
    return map.bytes();
  }
}
