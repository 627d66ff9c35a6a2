package dev.holdfast.larkfield;

import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What most of an on-sale's visitors ask for, again and again. Each node that has such a crowd
 * answers it from a copy of this, and leaves the show's time to the buyers.
 *
 * @param pages every seat's state, as a {@link SeatMap} packs them. A read is given a copy of each
 *     array that it looks at, so they are small.
 */
record Availability(int seats, int held, int sold, List<byte[]> pages, NewHolders holders) {
  private static final int PAGE_BYTES = 256;
  private static final int SEATS_PER_PAGE = PAGE_BYTES * SeatMap.SEATS_PER_BYTE;

  static final Feed<Availability, SeatFeed.Change> FEED =
      Feed.json("availability", Availability.class, SeatFeed.Change.class, Availability::after);

  static Availability of(int seats, int held, int sold, byte[] packed, NewHolders holders) {
    var pages = new ArrayList<byte[]>();
    for (int at = 0; at < packed.length; at += PAGE_BYTES) {
      pages.add(Arrays.copyOfRange(packed, at, Math.min(packed.length, at + PAGE_BYTES)));
    }
    return new Availability(seats, held, sold, pages, holders);
  }

  private Availability after(SeatFeed.Change change) {
    int nowHeld = held;
    int nowSold = sold;
    for (int seat : change.seats()) {
      SeatMap page = pageOf(seat);
      page.set(seat % SEATS_PER_PAGE, SeatState.ofBits(change.stateBits()));
      nowHeld += page.held();
      nowSold += page.sold();
    }
    return new Availability(seats, nowHeld, nowSold, pages, holders.after(change));
  }

  Optional<Reply> summary(long version, Request request) {
    return Optional.of(
        Reply.ok(new Replies.Summary(seats, seats - held - sold, held, sold, version)));
  }

  Optional<Reply> seat(long version, Request request) {
    return Requests.seat(request.path("seat"))
        .filter(seat -> seat >= 0 && seat < seats)
        .flatMap(seat -> describe(seat, version))
        .map(Reply::ok);
  }

  /** Only the show knows whose a seat is that was taken before this node began to look. */
  private Optional<Replies.Seat> describe(int seat, long version) {
    SeatState state = pageOf(seat).get(seat % SEATS_PER_PAGE);
    return state == SeatState.FREE
        ? Optional.of(Replies.Seat.of(state, Optional.empty(), version))
        : holders.of(seat).map(hold -> Replies.Seat.of(state, Optional.of(hold), version));
  }

  private SeatMap pageOf(int seat) {
    return SeatMap.uncounted(pages.get(seat / SEATS_PER_PAGE));
  }
}
