package dev.holdfast.faults.check;

import dev.holdfast.faults.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A hold's record, less the version that it was read at. {@link #NEVER} stands for null. */
record Hold(
    String id,
    String buyer,
    List<Integer> seats,
    String state,
    int heldAt,
    int paidAt,
    int endedAt) {
  static final int NEVER = Integer.MAX_VALUE;

  static Hold parse(JsonNode json) {
    return new Hold(
        Json.text(json, "hold"),
        Json.text(json, "buyer"),
        seatsOf(json),
        Json.text(json, "state"),
        Json.integer(json, "heldAt"),
        json.required("paidAt").isNull() ? NEVER : Json.integer(json, "paidAt"),
        json.required("endedAt").isNull() ? NEVER : Json.integer(json, "endedAt"));
  }

  /** Returns the seats sorted, since the contract gives them no order. */
  static List<Integer> seatsOf(JsonNode json) {
    return json.required("seats").valueStream().map(JsonNode::intValue).sorted().toList();
  }

  /** Returns the record as it stood at a version no lower than {@link #heldAt}. */
  Hold at(int version) {
    if (endedAt <= version) {
      return this;
    }
    boolean paid = paidAt <= version;
    return new Hold(id, buyer, seats, paid ? "paid" : "held", heldAt, paid ? paidAt : NEVER, NEVER);
  }

  /** Returns the version at which it stopped being held. */
  int decidedAt() {
    return Math.min(paidAt, endedAt);
  }

  boolean isRefunded() {
    return state.equals("expired") || state.equals("released");
  }

  /** Returns whether the contract's table of changes can lead to this record. */
  boolean isPossible() {
    boolean paid = paidAt != NEVER;
    boolean ended = endedAt != NEVER;
    boolean ordered = 0 < heldAt && heldAt < decidedAt() && (!paid || paidAt < endedAt);
    return ordered
        && switch (state) {
          case "held" -> !paid && !ended;
          case "paid" -> paid && !ended;
          case "declined", "expired" -> !paid && ended;
          case "released" -> ended;
          default -> false;
        };
  }

  @Override
  public String toString() {
    return "hold %s of %s for %s (%s; held at %d%s%s)"
        .formatted(
            id,
            buyer,
            seats,
            state,
            heldAt,
            paidAt == NEVER ? "" : ", paid at " + paidAt,
            endedAt == NEVER ? "" : ", ended at " + endedAt);
  }
}
