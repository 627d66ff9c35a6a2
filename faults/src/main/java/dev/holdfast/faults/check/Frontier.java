package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The highest version of one object that anyone at all had seen, at each moment. */
public final class Frontier {
  /** Someone knew of a version by a time. */
  public record Sighting(long time, int version, Event event) {}

  private final List<Sighting> advances = new ArrayList<>();

  public Frontier(List<Sighting> sightings) {
    for (Sighting next :
        sightings.stream().sorted(Comparator.comparingLong(Sighting::time)).toList()) {
      if (advances.isEmpty() || next.version() > advances.getLast().version()) {
        advances.add(next);
      }
    }
  }

  /** Returns a sighting from before a time, of a higher version than the one given. */
  Optional<Sighting> beyond(int version, long time) {
    return firstOf(version + 1).filter(sighting -> sighting.time() < time);
  }

  /** Returns the sighting of the highest version from before a time. */
  public Optional<Sighting> before(long time) {
    int earlier = Search.count(advances.size(), i -> advances.get(i).time() < time);
    return earlier > 0 ? Optional.of(advances.get(earlier - 1)) : Optional.empty();
  }

  /** Returns the first sighting of this version or a later one. */
  Optional<Sighting> firstOf(int version) {
    int lower = Search.count(advances.size(), i -> advances.get(i).version() < version);
    return lower < advances.size() ? Optional.of(advances.get(lower)) : Optional.empty();
  }
}
