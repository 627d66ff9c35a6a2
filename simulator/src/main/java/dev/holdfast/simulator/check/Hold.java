package dev.holdfast.simulator.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hold's record, as Larkfield's contract gives it. */
public record Hold(
    String id,
    String buyer,
    List<Integer> seats,
    String state,
    long heldAt,
    @Nullable Long paidAt,
    @Nullable Long endedAt) {

  public static Hold granted(String id, String buyer, List<Integer> seats, long version) {
    return new Hold(id, buyer, seats, "held", version, null, null);
  }

  public boolean isExpired() {
    return state.equals("expired");
  }

  /** The version at which it stopped being held, or the highest possible if it still is. */
  public long decidedAt() {
    return paidAt != null ? paidAt : endedAt != null ? endedAt : Long.MAX_VALUE;
  }

  public boolean isRefunded() {
    return isExpired() || state.equals("released");
  }

  /** The record as it stood at an earlier version, which is not before {@link #heldAt}. */
  Hold asOf(long version) {
    if (endedAt != null && endedAt <= version) {
      return this;
    }
    return paidAt != null && paidAt <= version
        ? new Hold(id, buyer, seats, "paid", heldAt, paidAt, null)
        : granted(id, buyer, seats, heldAt);
  }
}
