package dev.holdfast.larkfield;

import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.Optional;

/**
 * What most of an on-sale's visitors ask for, again and again. Each node that has such a crowd
 * answers it from a copy of this, and leaves the show's time to the buyers.
 *
 * @param packed every seat's state, as a {@link SeatMap} packs them
 */
@SuppressWarnings("ArrayRecordComponent") // Changes are folded into it in place.
record Availability(int seats, int held, int sold, byte[] packed) {
  static final Feed<Availability, SeatFeed.Change> FEED =
      Feed.json("availability", Availability.class, SeatFeed.Change.class, Availability::after);

  private Availability after(SeatFeed.Change change) {
    var map = new SeatMap(packed, held, sold);
    for (int seat : change.seats()) {
      map.set(seat, SeatState.ofBits(change.stateBits()));
    }
    return new Availability(seats, map.held(), map.sold(), packed);
  }

  Optional<Reply> summary(long version, Request request) {
    return Optional.of(
        Reply.ok(new Replies.Summary(seats, seats - held - sold, held, sold, version)));
  }

  /** Only the show knows whose a taken seat is. */
  Optional<Reply> freeSeat(long version, Request request) {
    var map = new SeatMap(packed, held, sold);
    return Requests.seat(request.path("seat"))
        .filter(seat -> seat >= 0 && seat < seats && map.get(seat) == SeatState.FREE)
        .map(_ -> Reply.ok(Replies.Seat.of(SeatState.FREE, Optional.empty(), version)));
  }
}
