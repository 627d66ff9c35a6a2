package dev.holdfast.runtime.object.containment;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one shard that its next owner would find stopped. An operator learns the outcome
 * of an order only from this list, so a change shows here once it is committed (G2), though the
 * {@link Quarantine} acts on it at once. For the loop only.
 */
final class SavedRestrictions {
  private final Ownership ownership;
  private final Map<ObjectAddress, Change> stopped = new LinkedHashMap<>();

  /** Each has an entry in the log that is not known to be committed. */
  private final ArrayDeque<Change> unsaved = new ArrayDeque<>(0);

  private record Change(
      ObjectAddress object, @Nullable Restriction restriction, long position, long atNanos) {}

  SavedRestrictions(Ownership ownership) {
    this.ownership = ownership;
  }

  /**
   * Notes what is in force from a position of the log. What an ownership inherits has position 0.
   */
  void add(ObjectAddress object, @Nullable Restriction restriction, long position, long nowNanos) {
    unsaved.add(new Change(object, restriction, position, nowNanos));
  }

  /** Takes in the changes that have been committed. */
  void advance() {
    while (!unsaved.isEmpty() && unsaved.element().position <= ownership.committed()) {
      Change change = unsaved.remove();
      if (change.restriction != null && change.restriction.stopsObject()) {
        stopped.put(change.object, change);
      } else {
        stopped.remove(change.object);
      }
    }
  }

  boolean isEmpty() {
    return stopped.isEmpty() && unsaved.isEmpty();
  }

  Stream<StoppedObject> list(long nowNanos) {
    advance();
    return stopped.values().stream()
        .map(it -> {
          Restriction restriction = Objects.requireNonNull(it.restriction);
          return new StoppedObject(
              it.object,
              switch (restriction.state()) {
                case QUARANTINED -> StoppedObject.Cause.QUARANTINED;
                case BRIEFLY_SUSPENDED -> StoppedObject.Cause.BRIEFLY_SUSPENDED;
                default -> StoppedObject.Cause.SUSPENDED;
              },
              restriction.event().name(),
              nowNanos - it.atNanos);
        });
  }
}
