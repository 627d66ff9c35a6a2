package dev.holdfast.larkfield;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Which hold took each seat, as far as a node has seen that itself. The show could tell the rest
 * only by reading every hold. But a crowd is there from the start of a sale, so little is missed.
 *
 * @param timeline that of every hold that is made after {@code since}
 * @param since the version at which the node began to look
 * @param pages for each seat, how many versions after {@code since} it was last held, or 0
 */
record NewHolders(String timeline, long since, long version, Map<Integer, int[]> pages) {
  private static final int SEATS_PER_PAGE = 256;

  static NewHolders none(String timeline, long version) {
    return new NewHolders(timeline, version, version, Map.of());
  }

  NewHolders after(SeatFeed.Change change) {
    Map<Integer, int[]> known = pages.isEmpty() ? new HashMap<>() : pages;
    long age = version + 1 - since;
    if (change.stateBits() == SeatState.HELD.bits()) {
      for (int seat : change.seats()) {
        int[] page = known.computeIfAbsent(seat / SEATS_PER_PAGE, _ -> new int[SEATS_PER_PAGE]);
        page[seat % SEATS_PER_PAGE] = age <= Integer.MAX_VALUE ? (int) age : 0;
      }
    }
    return new NewHolders(timeline, since, version + 1, known);
  }

  /** Returns the id of the last hold that took the seat, if that is known. */
  Optional<String> of(int seat) {
    int[] page = pages.get(seat / SEATS_PER_PAGE);
    int age = page == null ? 0 : page[seat % SEATS_PER_PAGE];
    return age == 0 ? Optional.empty() : Optional.of(Hold.id(since + age, timeline));
  }
}
