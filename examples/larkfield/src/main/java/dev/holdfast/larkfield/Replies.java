package dev.holdfast.larkfield;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What clients get back, as JSON. Each {@code version} is the show's when the reply was made. */
final class Replies {
  private Replies() {}

  record Version(long version) {}

  record Summary(int seats, int free, int held, int sold, long version) {}

  record Held(String hold, int[] seats, long version) {}

  record HoldRecord(
      String hold,
      String buyer,
      int[] seats,
      String state,
      long heldAt,
      @Nullable Long paidAt,
      @Nullable Long endedAt,
      long version) {

    static HoldRecord of(Hold hold, long version) {
      return new HoldRecord(
          hold.id(),
          hold.buyer(),
          hold.seats(),
          inLowerCase(hold.state()),
          hold.heldAt(),
          hold.paidAt(),
          hold.endedAt(),
          version);
    }
  }

  record HoldPage(List<HoldRecord> holds, long version) {}

  record Seat(String state, @Nullable String hold, long version) {
    static Seat of(SeatState state, Optional<String> hold, long version) {
      return new Seat(inLowerCase(state), hold.orElse(null), version);
    }
  }

  record Tickets(List<Account.Ticket> tickets) {}

  /** More follow, for whoever asks with {@code ?after=next}. */
  record SomeTickets(List<Account.Ticket> tickets, long next) {}

  private static String inLowerCase(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
