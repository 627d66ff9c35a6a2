package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Timers and calls' answers for objects that are not in memory. They cannot be refused, as a
 * request is, so they wait here until there is room to load their objects. The indexes that they
 * come from bound their number. For the loop only.
 *
 * <p>An object's size is known only after its first turn, so only a few are loaded at a time.
 */
final class LoadQueue {
  /** What an object is taken to need while it loads. */
  private static final int LOADING_BYTES = 512 << 10;

  private static final int LOADING_MIN = 4;

  /** A first turn that has lasted this long may be blocked, and must not hold up the others. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long loadingMax;
  private final Map<Activation, Long> loadingSinceNanos = new LinkedHashMap<>();
  private final SequencedMap<ObjectHost, SequencedMap<ObjectAddress, List<Event>>> waiting =
      new LinkedHashMap<>();

  LoadQueue(Limits limits) {
    loadingMax = Math.max(LOADING_MIN, limits.nodeWaitingBytes() / LOADING_BYTES);
  }

  void add(ObjectHost host, ObjectAddress object, Event event, long nowNanos) {
    waiting
        .computeIfAbsent(host, _ -> new LinkedHashMap<>())
        .computeIfAbsent(object, _ -> new ArrayList<>(1))
        .add(event);
    advance(nowNanos);
  }

  /** Takes out the events of an object that is being loaded, in their order. */
  List<Event> takeEventsOf(ObjectHost host, ObjectAddress object) {
    Map<ObjectAddress, List<Event>> objects = waiting.get(host);
    List<Event> events = objects == null ? null : objects.remove(object);
    if (objects != null && objects.isEmpty()) {
      waiting.remove(host);
    }
    return events == null ? List.of() : events;
  }

  /** An object's first turn has ended. */
  void onLoaded(Activation activation, long nowNanos) {
    if (loadingSinceNanos.remove(activation) != null) {
      advance(nowNanos);
    }
  }

  void tick(long nowNanos) {
    loadingSinceNanos.values().removeIf(since -> nowNanos - since > PATIENCE_NANOS);
    advance(nowNanos);
  }

  /** G4: drops a shard's events. Its next owner finds them in the store. */
  void fence(ObjectHost host) {
    Map<ObjectAddress, List<Event>> objects = waiting.remove(host);
    if (objects != null) {
      objects.values().forEach(events -> events.forEach(Event::abandoned));
    }
  }

  /** The shards take turns, until none that is waiting has room. */
  private void advance(long nowNanos) {
    int withoutRoom = 0;
    while (withoutRoom < waiting.size() && loadingSinceNanos.size() < loadingMax) {
      var next = waiting.firstEntry();
      ObjectHost host = next.getKey();
      waiting.putLast(host, next.getValue());
      if (host.room().mayLoadAnother()) {
        Activation loading = host.load(next.getValue().firstEntry().getKey(), nowNanos);
        loadingSinceNanos.put(loading, nowNanos);
        withoutRoom = 0;
      } else {
        withoutRoom++;
      }
    }
  }
}
