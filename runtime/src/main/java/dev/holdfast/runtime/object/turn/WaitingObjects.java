package dev.holdfast.runtime.object.turn;

import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A shard's objects whose turns have lately needed another jar, for an operator to see. For the
 * loop only, but where a method says otherwise.
 */
public final class WaitingObjects {
  /** Only so many of a shard's are listed. */
  public static final int OBJECTS_MAX = 64;

  private static final int REASON_LENGTH_MAX = 300;

  /** Far longer than a message, a timer or an answer waits between its attempts. */
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Wait(String reason, long sinceNanos, long lastNanos) {}

  private final Clock clock;

  /** The one that was met longest ago is first. */
  private final SequencedMap<ObjectAddress, Wait> waits = new LinkedHashMap<>();

  private final Set<ObjectAddress> forWorkers = ConcurrentHashMap.newKeySet();

  WaitingObjects(Clock clock) {
    this.clock = clock;
  }

  /** Returns the objects, each with what its last such turn lacked. */
  public Stream<StoppedObject> list(long nowNanos) {
    return waits.entrySet().stream()
        .map(it ->
            new StoppedObject(
                it.getKey(),
                StoppedObject.Cause.WAITING,
                it.getValue().reason,
                nowNanos - it.getValue().sinceNanos));
  }

  /** Any thread may ask. */
  public boolean contains(ObjectAddress object) {
    return forWorkers.contains(object);
  }

  /** Lists an object for the next minute. */
  public void add(ObjectAddress object, SchemaConflictException conflict) {
    long now = clock.nanos();
    String reason = String.valueOf(conflict.getMessage());
    reason = reason.substring(0, Math.min(reason.length(), REASON_LENGTH_MAX));
    Wait earlier = waits.get(object);
    waits.putLast(object, new Wait(reason, earlier == null ? now : earlier.sinceNanos, now));
    forWorkers.add(object);
    if (waits.size() > OBJECTS_MAX) {
      forWorkers.remove(waits.pollFirstEntry().getKey());
    }
  }

  boolean isEmpty() {
    return waits.isEmpty();
  }

  void forgetOld(long nowNanos) {
    while (!waits.isEmpty() && nowNanos - waits.firstEntry().getValue().lastNanos > MEMORY_NANOS) {
      forWorkers.remove(waits.pollFirstEntry().getKey());
    }
  }
}
