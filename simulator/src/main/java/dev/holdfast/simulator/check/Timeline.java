package dev.holdfast.simulator.check;

import static dev.holdfast.simulator.core.Promise.ONE_ORDER_AND_FRESH_ANSWERS;
import static dev.holdfast.simulator.core.Promise.RIGHT_ANSWERS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A show at each of its versions, rebuilt from its final list of holds. It shares no code with
 * Larkfield, so it is a second opinion on every answer.
 */
final class Timeline {
  private static final List<String> STATES = List.of("free", "held", "sold");

  private final List<Hold> holds;
  private final Map<String, Hold> byId = new HashMap<>();
  private final List<String> maps = new ArrayList<>();

  Timeline(String show, int seats, List<Hold> holds, long version) {
    this.holds = holds;
    var changed = new HashMap<Long, Hold>();
    for (Hold hold : holds) {
      byId.put(hold.id(), hold);
      for (Long at : Arrays.asList(hold.heldAt(), hold.paidAt(), hold.endedAt())) {
        ONE_ORDER_AND_FRESH_ANSWERS.check(
            at == null || (at <= version && changed.put(at, hold) == null),
            () -> "version " + at + " of " + show + " is not one change: " + hold);
      }
    }
    char[] map = "0".repeat(seats).toCharArray();
    maps.add(new String(map));
    for (long at = 1; at <= version; at++) {
      Hold hold = changed.get(at);
      if (hold == null) {
        throw ONE_ORDER_AND_FRESH_ANSWERS.broken(
            "no hold accounts for version " + at + " of " + show);
      }
      apply(hold, at, map);
      maps.add(new String(map));
    }
  }

  boolean agreesWith(Sighting sighting, long version) {
    if (version >= maps.size()) {
      return false;
    }
    String map = maps.get((int) version);
    return switch (sighting) {
      case Sighting.OfHold(Hold hold) -> hold.equals(hold(hold.id(), version));
      case Sighting.NoSuchHold(String id) -> hold(id, version) == null;
      case Sighting.Page page -> isPage(page, version);
      case Sighting.SomeSeatTaken(List<Integer> seats) ->
          seats.stream().anyMatch(seat -> map.charAt(seat) != '0');
      case Sighting.OfSeat seat ->
          seat.state().equals(STATES.get(map.charAt(seat.seat()) - '0'))
              && Objects.equals(seat.hold(), holder(seat.seat(), version));
      case Sighting.Counts counts ->
          counts.equals(new Sighting.Counts(count(map, '0'), count(map, '1'), count(map, '2')));
      case Sighting.OfMap(String states) -> states.equals(map);
      case Sighting.Paid(String id) ->
          byId.containsKey(id) && Objects.equals(byId.get(id).paidAt(), version);
      case Sighting.Ended(String id) ->
          byId.containsKey(id) && Objects.equals(byId.get(id).endedAt(), version);
    };
  }

  private static void apply(Hold hold, long version, char[] map) {
    boolean granted = version == hold.heldAt();
    char state = granted ? '1' : Objects.equals(hold.paidAt(), version) ? '2' : '0';
    for (int seat : hold.seats()) {
      RIGHT_ANSWERS.check(
          granted == (map[seat] == '0'), () -> "seat " + seat + " went to two holds, one " + hold);
      map[seat] = state;
    }
  }

  private boolean isPage(Sighting.Page page, long version) {
    List<Hold> full =
        holds.stream()
            .filter(hold -> hold.heldAt() > page.after() && hold.heldAt() <= version)
            .limit(page.limit())
            .map(hold -> hold.asOf(version))
            .toList();
    int size = page.holds().size();
    return size <= full.size()
        && (size > 0 || full.isEmpty())
        && full.subList(0, size).equals(page.holds());
  }

  private @Nullable Hold hold(String id, long version) {
    Hold hold = byId.get(id);
    return hold != null && hold.heldAt() <= version ? hold.asOf(version) : null;
  }

  private @Nullable String holder(int seat, long version) {
    for (Hold hold : holds) {
      if (hold.heldAt() <= version
          && hold.seats().contains(seat)
          && hold.asOf(version).endedAt() == null) {
        return hold.id();
      }
    }
    return null;
  }

  private static int count(String map, char state) {
    return (int) map.chars().filter(seat -> seat == state).count();
  }
}
