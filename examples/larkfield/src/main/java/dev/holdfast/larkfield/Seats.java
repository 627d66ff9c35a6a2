package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A show's seats. Their states are stored in small pages, so that a change logs little and yet the
 * largest show loads in one short scan. Questions are answered from a copy in memory, which is safe
 * because a turn that fails takes its instance with it.
 *
 * <p>At first the copy has a block for each stored page, so a vast show with few seats taken is
 * small. When one block for the whole show would be no larger, they are merged. A seat is then one
 * fetch from memory instead of several, and the whole map is one copy.
 */
final class Seats {
  /** With its entry in the map, a page's block takes about three times its bytes. */
  private static final int BLOCK_OVERHEAD = 3;

  private final OrderedMap<Integer, byte[]> pages; // a page that is absent is all free
  private final OrderedMap<Integer, Long> lastHeldAt; // by seat; stale while the seat is free
  private Map<Integer, SeatMap> blocks = new HashMap<>();
  private int seatsPerBlock = StoredPage.SEATS;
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
      SeatMap page = StoredPage.read(stored.getValue());
      blocks.put(stored.getKey(), page);
      tally(page, 1);
    }
    mergeIfDense();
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
      SeatMap block =
          blocks.computeIfAbsent(
              seats[i] / seatsPerBlock, _ -> new SeatMap(new byte[StoredPage.MAP_BYTES]));
      int place = seats[i] % seatsPerBlock;
      tally(block, -1);
      block.set(place, state);
      tally(block, 1);
      // Friends sit together, and so share a page.
      int page = seats[i] / StoredPage.SEATS;
      if (i + 1 == seats.length || seats[i + 1] / StoredPage.SEATS != page) {
        int offset = place / StoredPage.SEATS * StoredPage.MAP_BYTES;
        pages.put(page, StoredPage.write(block.bytes(offset, StoredPage.MAP_BYTES)));
      }
    }
    mergeIfDense();
  }

  /** Records whose seats these now are. */
  void assign(Hold hold) {
    for (int seat : hold.seats()) {
      lastHeldAt.put(seat, hold.heldAt());
    }
  }

  SeatState state(int seat) {
    SeatMap block = blocks.get(seat / seatsPerBlock);
    return block == null ? SeatState.FREE : block.get(seat % seatsPerBlock);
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
    blocks.forEach((number, block) -> block.copyTo(packed, number * StoredPage.MAP_BYTES));
    return packed;
  }

  private void mergeIfDense() {
    if (blocks.size() > 1 && blocks.size() * BLOCK_OVERHEAD * StoredPage.SEATS >= size) {
      blocks = new HashMap<>(Map.of(0, new SeatMap(packed(), held, sold)));
      seatsPerBlock = size;
    }
  }

  private void tally(SeatMap block, int sign) {
    held += sign * block.held();
    sold += sign * block.sold();
  }
}
