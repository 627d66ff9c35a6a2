package dev.holdfast.runtime.call;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Calls that wait for an attempt, in groups that take turns. For the loop only. */
final class CallQueue {
  private final SequencedMap<Object, ArrayDeque<Place>> groups = new LinkedHashMap<>();
  private int inFlight;

  /** A call has one place in all the queues. Taking a new one makes the old one void. */
  record Place(PendingCall call, int number) {
    Place(PendingCall call) {
      this(call, call.queue());
    }

    boolean isVoid() {
      return !call.isQueuedAt(number);
    }
  }

  /** Returns how many of the attempts that began here are under way. */
  int inFlight() {
    return inFlight;
  }

  void addInFlight(int change) {
    inFlight += change;
  }

  void add(Object group, Place place) {
    groups.computeIfAbsent(group, _ -> new ArrayDeque<>(2)).add(place);
  }

  boolean isEmpty() {
    while (!groups.isEmpty()) {
      ArrayDeque<Place> first = groups.firstEntry().getValue();
      while (!first.isEmpty() && first.getFirst().isVoid()) {
        first.removeFirst();
      }
      if (!first.isEmpty()) {
        return false;
      }
      groups.pollFirstEntry();
    }
    return true;
  }

  /** Takes a call of the group whose turn it is. {@link #isEmpty} must just have said no. */
  PendingCall take(boolean newest) {
    var first = groups.firstEntry();
    ArrayDeque<Place> places = first.getValue();
    groups.putLast(first.getKey(), places);
    while (newest && places.getLast().isVoid()) {
      places.removeLast();
    }
    return (newest ? places.removeLast() : places.removeFirst()).call;
  }

  /** Returns the number of places, void or not. */
  int size() {
    return groups.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  void purge() {
    groups.values().forEach(places -> places.removeIf(Place::isVoid));
    groups.values().removeIf(ArrayDeque::isEmpty);
  }
}
