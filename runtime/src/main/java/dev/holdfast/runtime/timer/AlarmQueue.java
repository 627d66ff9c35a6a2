package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Alarm alarms} of a shard's objects, earliest first. It learns of them as their
 * turns pass the gate, and from the store. If they do not all fit, it keeps the earliest, and reads
 * the store again before those run out. An alarm here may be too early, which costs a turn, but is
 * never too late. For the loop only.
 */
final class AlarmQueue {
  private static final int ALARM_BYTES = 256;
  private static final int ALARMS_MIN = 16;

  private static final long READ_AHEAD_MILLIS = 3_000;

  private final ObjectHost host;
  private final Map<ObjectAddress, Entry> byObject = new HashMap<>();
  private final TreeSet<Entry> byTime = new TreeSet<>();

  /** The objects that have been taken out, and that will say when their next alarm is. */
  private final Set<ObjectAddress> ringing = new HashSet<>();

  /** Every alarm before this time is in memory. */
  private long horizonMillis = Long.MIN_VALUE;

  /** The store has all other alarms once it has folded this position. */
  private long forgottenAtPosition;

  private boolean reading;

  /** The position that the next read is waiting for, or -1 if none is. */
  private long readAtPosition = -1;

  private record Entry(long atMillis, ObjectAddress object) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      int order = Long.compare(atMillis, other.atMillis);
      return order != 0 ? order : object.compareTo(other.object);
    }
  }

  AlarmQueue(ObjectHost host) {
    this.host = host;
  }

  /** An object's alarm has changed, perhaps to {@link Alarm#NEVER}. */
  void set(ObjectAddress object, long atMillis) {
    if (ringing.contains(object)) {
      return;
    }
    remove(byObject.get(object));
    if (atMillis < horizonMillis) {
      var entry = new Entry(atMillis, object);
      byObject.put(object, entry);
      byTime.add(entry);
      host.addWindowBytes(ALARM_BYTES);
    } else if (atMillis != Alarm.NEVER) {
      forgottenAtPosition = host.tenure().durable();
    }
    // Only one goes for each that comes, so a full node stops the growth and evicts no more.
    if (byTime.size() > capacity()) {
      forgetLast();
    }
  }

  /** Takes out an object whose alarm is due, until it has {@linkplain #rang answered}. */
  @Nullable ObjectAddress takeDue(long nowMillis) {
    boolean isDue = !byTime.isEmpty() && byTime.first().atMillis <= nowMillis;
    if (!isDue || ringing.size() >= 2 * Limits.TURNS_AT_ONCE_MAX) {
      return null;
    }
    Entry first = byTime.first();
    remove(first);
    ringing.add(first.object);
    return first.object;
  }

  void rang(ObjectAddress object, long nextMillis) {
    ringing.remove(object);
    set(object, nextMillis);
  }

  /** Reads more alarms from the store, if they will soon be needed. */
  void refill(long nowMillis) {
    if (reading) {
      return;
    }
    if (readAtPosition < 0
        && horizonMillis <= nowMillis + READ_AHEAD_MILLIS
        && byTime.size() <= capacity() / 2) {
      // From here on an alarm is forgotten only by bringing the horizon down again.
      horizonMillis = Alarm.NEVER;
      readAtPosition = forgottenAtPosition;
    }
    if (readAtPosition >= 0 && readAtPosition <= host.tenure().folded()) {
      reading = true;
      readAtPosition = -1;
      int limit = capacity();
      Set<ObjectAddress> skipped = Set.copyOf(ringing);
      host.read(store -> earliest(store, limit, skipped), found -> merge(found, limit));
    }
  }

  /** The store may be behind, so what it says only ever makes an alarm earlier. */
  private void merge(SortedSet<Entry> found, int limit) {
    reading = false;
    for (Entry stored : found) {
      Entry known = byObject.get(stored.object);
      if (known == null || stored.atMillis < known.atMillis) {
        set(stored.object, stored.atMillis);
      }
    }
    if (found.size() == limit) {
      host.ports().metrics().count(Count.PARTIAL_ALARM_READS);
      horizonMillis = Math.min(horizonMillis, found.last().atMillis);
    }
    // Later ones, set during the read, would keep the next read waiting for room until they rang.
    while (!byTime.isEmpty() && byTime.last().atMillis > horizonMillis) {
      forgetLast();
    }
  }

  /** On a worker. */
  private static SortedSet<Entry> earliest(
      ShardStore store, int limit, Set<ObjectAddress> skipped) {
    var found = new TreeSet<Entry>();
    store.scan(
        Layout.ALARMS,
        Layout.ALARMS.end(),
        (key, value) -> {
          var entry = new Entry(Alarm.decode(value).atMillis(), Layout.objectOf(key));
          if (!skipped.contains(entry.object) && found.add(entry) && found.size() > limit) {
            found.pollLast();
          }
          return true;
        });
    return found;
  }

  private void forgetLast() {
    horizonMillis = Math.min(horizonMillis, byTime.last().atMillis);
    forgottenAtPosition = host.tenure().durable();
    remove(byTime.last());
  }

  private void remove(@Nullable Entry entry) {
    if (entry != null) {
      byObject.remove(entry.object);
      byTime.remove(entry);
      host.addWindowBytes(-ALARM_BYTES);
    }
  }

  private int capacity() {

    return (int) Math.max(ALARMS_MIN, host.windowBytesMax() / ALARM_BYTES);
  }
}
