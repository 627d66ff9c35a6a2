package dev.holdfast.faults.check;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Exchange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The one true history of a show. Holds are never forgotten and each says at which versions it
 * changed, so the final listing gives the state at every version, and no search for an order is
 * needed: anything that anyone saw either agrees with the ledger or was lost.
 */
final class Ledger {
  static final int FREE = 0;
  static final int HELD = 1;
  static final int SOLD = 2;
  static final List<String> SEAT_STATES = List.of("free", "held", "sold");

  private final Exchange source;
  private final int version;
  private final Map<String, Hold> holds = new LinkedHashMap<>();
  private final Map<Integer, List<Hold>> holdsBySeat = new HashMap<>();
  private final @Nullable Hold[] changed;
  private final int[] held;
  private final int[] sold;
  private final int highestSeat;

  /** Reads the audit's pages, and reports it if no one order of writes could have made them. */
  Ledger(List<Exchange> pages, Findings findings) {
    source = pages.getLast();
    version = Json.integer(Json.parse(source.response()), "version");
    changed = new Hold[version + 1];
    held = new int[version + 1];
    sold = new int[version + 1];
    for (Exchange page : pages) {
      for (JsonNode record : Json.parse(page.response()).required("holds")) {
        enter(Hold.parse(record))
            .ifPresent(flaw -> findings.add(Promise.ONE_ORDER, "in the end, " + flaw, source));
      }
    }
    highestSeat = holdsBySeat.keySet().stream().max(Integer::compare).orElse(-1);
    for (int at = 1; at <= version; at++) {
      Hold hold = changed[at];
      held[at] = held[at - 1];
      sold[at] = sold[at - 1];
      if (hold == null) {
        findings.add(Promise.ONE_ORDER, "in the end, no change has version " + at, source);
      } else {
        int seats = hold.seats().size();
        held[at] += at == hold.heldAt() ? seats : at == hold.decidedAt() ? -seats : 0;
        sold[at] += at == hold.paidAt() ? seats : at > hold.paidAt() ? -seats : 0;
      }
    }
  }

  /** Returns the audit's last page, to cite as evidence. */
  Exchange source() {
    return source;
  }

  int version() {
    return version;
  }

  /** Returns the holds as they ended up, in the order of {@code heldAt}. */
  Collection<Hold> holds() {
    return holds.values();
  }

  Optional<Hold> hold(String id) {
    return Optional.ofNullable(holds.get(id));
  }

  Optional<Hold> changedAt(int at) {
    return Optional.ofNullable(at < 0 || at > version ? null : changed[at]);
  }

  /** Says what became of a version, for an explanation. */
  String describe(int at) {
    return changedAt(at)
        .map(hold -> "version " + at + " belongs to " + hold)
        .orElse("the show ends at version " + version);
  }

  int heldSeats(int at) {
    return held[at];
  }

  int soldSeats(int at) {
    return sold[at];
  }

  /**
   * Returns the state of each of the first {@code seats} seats, and of any beyond that was held.
   */
  byte[] seatStates(int seats, int at) {
    var states = new byte[Math.max(seats, highestSeat + 1)];
    for (Hold hold : holds.values()) {
      if (hold.heldAt() <= at && at < hold.endedAt()) {
        hold.seats().forEach(seat -> states[seat] = (byte) (hold.paidAt() <= at ? SOLD : HELD));
      }
    }
    return states;
  }

  Optional<Hold> occupant(int seat, int at) {
    List<Hold> history = holdsBySeat.getOrDefault(seat, List.of());
    int begun = Search.count(history.size(), i -> history.get(i).heldAt() <= at);
    return begun > 0 && at < history.get(begun - 1).endedAt()
        ? Optional.of(history.get(begun - 1))
        : Optional.empty();
  }

  int seatState(int seat, int at) {
    return occupant(seat, at).map(hold -> hold.paidAt() <= at ? SOLD : HELD).orElse(FREE);
  }

  private Optional<String> enter(Hold hold) {
    int[] changes = {hold.heldAt(), hold.paidAt(), hold.endedAt()};
    if (!hold.isPossible() || holds.containsKey(hold.id())) {
      return Optional.of(hold + " is impossible, or is listed twice");
    }
    for (int at : changes) {
      if (at != Hold.NEVER && (at > version || changed[at] != null)) {
        return Optional.of(hold + " changed at " + at + ", but " + describe(at));
      }
    }
    for (int seat : hold.seats()) {
      List<Hold> history = holdsBySeat.getOrDefault(seat, List.of());
      if (!history.isEmpty() && history.getLast().endedAt() > hold.heldAt()) {
        return Optional.of("seat " + seat + " is in both " + history.getLast() + " and " + hold);
      }
    }
    holds.put(hold.id(), hold);
    hold.seats()
        .forEach(seat -> holdsBySeat.computeIfAbsent(seat, _ -> new ArrayList<>()).add(hold));
    for (int at : changes) {
      if (at != Hold.NEVER) {
        changed[at] = hold;
      }
    }
    return Optional.empty();
  }
}
