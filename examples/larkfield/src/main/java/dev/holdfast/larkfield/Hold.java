package dev.holdfast.larkfield;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A buyer's claim on some seats. {@code heldAt}, {@code paidAt} and {@code endedAt} are the show's
 * versions after those changes.
 *
 * @param timeline the show's when the hold was made, which is empty but after a loss or a restore
 */
record Hold(
    String buyer,
    int[] seats,
    @Nullable String account,
    State state,
    long heldAt,
    @Nullable Long paidAt,
    @Nullable Long endedAt,
    String timeline) {

  enum State {
    HELD,
    PAID,
    DECLINED,
    EXPIRED,
    RELEASED
  }

  Hold {
    timeline = Objects.requireNonNullElse(timeline, ""); // The earliest stored holds have none.
  }

  static Hold of(Requests.NewHold request, long version, String timeline) {
    return new Hold(
        request.buyer(),
        request.seats(),
        request.account(),
        State.HELD,
        version,
        null,
        null,
        timeline);
  }

  Hold paid(long version) {
    return new Hold(buyer, seats, account, State.PAID, heldAt, version, null, timeline);
  }

  Hold ended(State how, long version) {
    return new Hold(buyer, seats, account, how, heldAt, paidAt, version, timeline);
  }

  boolean hasEnded() {
    return endedAt != null;
  }

  /**
   * A hold is named after its version, so one map both finds holds and lists them in order.
   * Versions repeat after a loss or a restore, and the timeline keeps ids from doing so. Otherwise
   * the buyer of a lost hold could release a new one, and its refund would cancel the new charge.
   */
  String id() {
    return id(heldAt, timeline);
  }

  static String id(long heldAt, String timeline) {
    return timeline.isEmpty() ? "h" + heldAt : "h" + heldAt + "-" + timeline;
  }

  /** Returns the hold that has exactly this id, among those that {@code byHeldAt} finds. */
  static Optional<Hold> find(String id, Function<Long, Optional<Hold>> byHeldAt) {
    return heldAtOf(id).flatMap(byHeldAt).filter(hold -> hold.id().equals(id));
  }

  private static Optional<Long> heldAtOf(String id) {
    int dash = id.indexOf('-');
    try {
      return Optional.of(Long.parseLong(id, 1, dash < 1 ? id.length() : dash, 10));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }
}
