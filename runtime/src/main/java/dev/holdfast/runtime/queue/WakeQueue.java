package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When one shard's objects have work for one send budget, earliest first. So it is also the line in
 * which they wait for the send budget's room.
 *
 * <p>It has the alarms of all activations, but only the earliest of the objects that are not in
 * memory. The rest are found again, by a pass over the wake rows, before their time comes.
 */
final class WakeQueue {
  private final IntSupplier sleepersMax;
  private final Map<ObjectAddress, Alarm> alarms = new HashMap<>();
  private final NavigableSet<Alarm> awake = new TreeSet<>();
  private final NavigableSet<Alarm> asleep = new TreeSet<>();

  /** E9: no alarm that has been dropped is earlier than this. */
  private long horizonMillis = Lane.NEVER;

  private long added;

  // No alarm is before this. Each tick asks every wake queue, and would miss its cache in the sets.
  private long earliestMillis = Lane.NEVER;

  private record Alarm(long millis, long order, ObjectAddress object) implements Comparable<Alarm> {
    @Override
    public int compareTo(Alarm other) {
      int byTime = Long.compare(millis, other.millis);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  WakeQueue(IntSupplier sleepersMax) {
    this.sleepersMax = sleepersMax;
  }

  /** Sets an object's alarm, unless it has an earlier one. */
  void add(ObjectAddress object, long millis, boolean isInMemory) {
    Alarm old = alarms.get(object);
    remove(object);
    Alarm alarm = old != null && old.millis <= millis ? old : new Alarm(millis, added++, object);
    if (alarm.millis != Lane.NEVER) {
      alarms.put(object, alarm);
      earliestMillis = Math.min(earliestMillis, alarm.millis);
      (isInMemory ? awake : asleep).add(alarm);
      trim();
    }
  }

  void remove(ObjectAddress object) {
    Alarm old = alarms.remove(object);
    if (old != null && !awake.remove(old)) {
      asleep.remove(old);
    }
  }

  /** Makes every alarm due by then, and those that have been dropped too. */
  void bringForward(long millis) {
    horizonMillis = horizonMillis == Lane.NEVER ? Lane.NEVER : Math.min(horizonMillis, millis);
    List<Alarm> sleepers = List.copyOf(asleep);
    List.copyOf(awake).forEach(it -> add(it.object, millis, true));
    sleepers.forEach(it -> add(it.object, millis, false));
  }

  /** Returns the first object whose alarm is due, or null. */
  @Nullable ObjectAddress firstDue(long nowMillis) {
    if (earliestMillis > nowMillis) {
      return null;
    }
    Alarm first = null;
    for (NavigableSet<Alarm> set : List.of(awake, asleep)) {
      if (!set.isEmpty() && (first == null || set.first().compareTo(first) < 0)) {
        first = set.first();
      }
    }
    earliestMillis = first == null ? Lane.NEVER : first.millis;
    return first != null && first.millis <= nowMillis ? first.object : null;
  }

  /** Returns a time before which no alarm is due, and no scan that looks so far ahead. */
  long neededByMillis(long lookAheadMillis) {
    long scanMillis = horizonMillis == Lane.NEVER ? Lane.NEVER : horizonMillis - lookAheadMillis;
    return Math.min(alarms.isEmpty() ? Lane.NEVER : earliestMillis, scanMillis);
  }

  int sleepers() {
    return asleep.size();
  }

  /** Comes down to a bound that has fallen, and returns whether it needs any room. */
  boolean fit() {
    if (asleep.size() > sleepersMax.getAsInt()) {
      trim();
    }
    return !asleep.isEmpty() || horizonMillis != Lane.NEVER;
  }

  /** Returns a time by which the object will be woken, or else be looked for in the wake rows. */
  long heededByMillis(ObjectAddress object) {
    Alarm alarm = alarms.get(object);
    return alarm == null ? horizonMillis : Math.min(alarm.millis, horizonMillis);
  }

  Stream<ObjectAddress> objects() {
    return Stream.concat(awake.stream(), asleep.stream()).map(Alarm::object);
  }

  /** Returns whether it lacks alarms that are due by then, and has room for a good many. */
  boolean needsScanBy(long millis) {
    return horizonMillis <= millis && asleep.size() <= sleepersMax.getAsInt() / 2;
  }

  /**
   * The scan will find all that has been dropped so far, but maybe not what is dropped from now.
   */
  void onScanBegun() {
    horizonMillis = Lane.NEVER;
  }

  /** Takes in what a scan has found. */
  void merge(WakeQueue found, Predicate<ObjectAddress> isInMemory) {
    horizonMillis = Math.min(horizonMillis, found.horizonMillis);
    found.asleep.forEach(it -> add(it.object, it.millis, isInMemory.test(it.object)));
    trim();
  }

  /** Alarms beyond the horizon would keep the room that those before them need. */
  private void trim() {
    int most = sleepersMax.getAsInt();
    while (asleep.size() > most || (!asleep.isEmpty() && asleep.last().millis > horizonMillis)) {
      Alarm last = asleep.removeLast();
      alarms.remove(last.object);
      horizonMillis = Math.min(horizonMillis, last.millis);
    }
  }
}
