package dev.holdfast.simulator.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an output says of a show, as of some version. */
public sealed interface Sighting {
  record OfHold(Hold hold) implements Sighting {}

  record NoSuchHold(String id) implements Sighting {}

  record Page(long after, int limit, List<Hold> holds) implements Sighting {}

  record SomeSeatTaken(List<Integer> seats) implements Sighting {}

  record OfSeat(int seat, String state, @Nullable String hold) implements Sighting {}

  record Counts(int free, int held, int sold) implements Sighting {}

  /** A digit for each seat: 0 free, 1 held, 2 sold. */
  record OfMap(String states) implements Sighting {}

  /** This version is the one that made the hold paid. */
  record Paid(String id) implements Sighting {}

  /** This version is the one that ended the hold. */
  record Ended(String id) implements Sighting {}
}
