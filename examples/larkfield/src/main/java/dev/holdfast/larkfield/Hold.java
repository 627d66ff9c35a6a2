package dev.holdfast.larkfield;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A buyer's claim on some seats. {@code heldAt}, {@code paidAt} and {@code endedAt} are the show's
 * versions after those changes.
 */
record Hold(
    String buyer,
    int[] seats,
    @Nullable String account,
    State state,
    long heldAt,
    @Nullable Long paidAt,
    @Nullable Long endedAt) {

  enum State {
    HELD,
    PAID,
    DECLINED,
    EXPIRED,
    RELEASED
  }

  static Hold of(Requests.NewHold request, long version) {
    return new Hold(
        request.buyer(), request.seats(), request.account(), State.HELD, version, null, null);
  }

  Hold paid(long version) {
    return new Hold(buyer, seats, account, State.PAID, heldAt, version, null);
  }

  Hold ended(State how, long version) {
    return new Hold(buyer, seats, account, how, heldAt, paidAt, version);
  }

  boolean hasEnded() {
    return endedAt != null;
  }

  String id() {
    return idOf(heldAt);
  }

  /** A hold is named after its version, so one map both finds holds and lists them in order. */
  static String idOf(long heldAt) {
    return "h" + heldAt;
  }

  /** The inverse of {@link #idOf}; nothing for any text that it could not have made. */
  static Optional<Long> heldAtOf(String id) {
    try {
      long heldAt = Long.parseLong(id, 1, id.length(), 10);
      return idOf(heldAt).equals(id) ? Optional.of(heldAt) : Optional.empty();
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }
}
