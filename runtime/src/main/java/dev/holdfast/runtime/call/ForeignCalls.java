package dev.holdfast.runtime.call;

import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.WaitingObjects;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Shows an operator the first of a shard's calls to destinations that this jar lacks and has not
 * retired, as after a rollback. They stay in doubt until a jar comes that can send them. Once the
 * shard is served, it is for the loop only.
 */
final class ForeignCalls {
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Key, Sample> samples = new LinkedHashMap<>();
  private Optional<Long> reportedAtNanos = Optional.empty();

  private record Sample(CallId id, StoredCall call) {
    String failure() {
      return "this jar has no destination called " + id.outbox().destination();
    }
  }

  void add(Key row, StoredCall call) {
    if (samples.size() < WaitingObjects.OBJECTS_MAX) {
      samples.put(row, new Sample(CallId.of(row, call), call.withoutContent()));
    }
  }

  void remove(Key row) {
    samples.remove(row);
  }

  /** Keeps the callers on the list of objects that wait for another jar. */
  void tick(ObjectHost host, long nowNanos) {
    if (!samples.isEmpty()
        && reportedAtNanos.map(at -> nowNanos - at >= REPORT_NANOS).orElse(true)) {
      reportedAtNanos = Optional.of(nowNanos);
      for (Sample it : samples.values()) {
        host.waitingObjects().add(it.call.caller(), new SchemaConflictException(it.failure()));
      }
    }
  }

  Stream<TroubledCall> troubled(long nowMillis) {
    return samples.values().stream()
        .map(it -> it.call.describe(it.id, nowMillis, 0, it.failure(), Doubt.INHERITED));
  }
}
