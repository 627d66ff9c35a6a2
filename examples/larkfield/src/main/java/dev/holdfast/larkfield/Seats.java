package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A show's seats. Their states are stored in small pages, so that a change logs 64 bytes and yet
 * the largest show loads in one short scan. Questions are answered from a copy in memory, which is
 * safe because a turn that fails takes its instance with it. The copy has only the blocks of pages
 * in which something is stored, so a vast show with few seats taken is small. Once a quarter of the
 * blocks exist they become one, in which a seat is found with one access to memory.
 */
final class Seats {
  private static final int PAGE_BYTES = 64;
  private static final int SEATS_PER_PAGE = PAGE_BYTES * SeatMap.SEATS_PER_BYTE;

  // A block has two to the power of so many pages: at first, and once it is the only one.
  private static final int SMALL_BLOCK_BITS = 7;
  private static final int WHOLE_BITS = 16;

  private final OrderedMap<Integer, byte[]> pages; // a page that is absent is all free
  private final OrderedMap<Integer, Long> lastHeldAt; // by seat; stale while the seat is free
  private @Nullable SeatMap[] blocks = {};
  private int blockBits = SMALL_BLOCK_BITS;
  private int blocksMade;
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
    blocks = new SeatMap[Math.ceilDiv(pageCount(), 1 << blockBits)];
    for (Map.Entry<Integer, byte[]> stored : pages.entries()) {
      SeatMap block = blockOf(stored.getKey());
      tally(block, -1);
      block.fill(offsetOf(stored.getKey()), stored.getValue());
      tally(block, 1);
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
      SeatMap block = blockOf(number);
      tally(block, -1);
      block.set(placeOf(seats[i]), state);
      tally(block, 1);
      // Friends sit together, and so share a page.
      if (i + 1 == seats.length || seats[i + 1] / SEATS_PER_PAGE != number) {
        pages.put(number, block.bytes(offsetOf(number), PAGE_BYTES));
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
    SeatMap block = blocks[(seat / SEATS_PER_PAGE) >> blockBits];
    return block == null ? SeatState.FREE : block.get(placeOf(seat));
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
    return packed(Math.ceilDiv(size, SeatMap.SEATS_PER_BYTE));
  }

  private byte[] packed(int length) {
    var packed = new byte[length];
    for (int i = 0; i < blocks.length; i++) {
      SeatMap block = blocks[i];
      if (block != null) {
        block.copyTo(packed, (i << blockBits) * PAGE_BYTES);
      }
    }
    return packed;
  }

  Availability availability(NewHolders holders) {
    return Availability.of(size, held, sold, packed(), holders);
  }

  private SeatMap blockOf(int page) {
    SeatMap block = blocks[page >> blockBits];
    return block != null ? block : addBlock(page >> blockBits);
  }

  private SeatMap addBlock(int index) {
    SeatMap block;
    if (++blocksMade > blocks.length / 4) {
      block = SeatMap.uncounted(packed(pageCount() * PAGE_BYTES));
      blocks = new SeatMap[] {block};
      blockBits = WHOLE_BITS;
    } else {
      int pagesLeft = pageCount() - (index << blockBits);
      block = SeatMap.uncounted(new byte[Math.min(pagesLeft, 1 << blockBits) * PAGE_BYTES]);
      blocks[index] = block;
    }
    return block;
  }

  private int pageCount() {
    return Math.ceilDiv(size, SEATS_PER_PAGE);
  }

  /** Returns where in its block a seat lies. */
  private int placeOf(int seat) {
    return seat & ((SEATS_PER_PAGE << blockBits) - 1);
  }

  /** The same for a page, in bytes. */
  private int offsetOf(int page) {
    return placeOf(page * SEATS_PER_PAGE) / SeatMap.SEATS_PER_BYTE;
  }

  private void tally(SeatMap block, int sign) {
    held += sign * block.held();
    sold += sign * block.sold();
  }
}
