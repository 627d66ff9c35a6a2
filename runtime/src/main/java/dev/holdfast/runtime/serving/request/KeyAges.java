package dev.holdfast.runtime.serving.request;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * When a node first saw each shard's keys at their saved age. If it finds the same age at its next
 * takeover, no owner has lasted until a save, and it counts the time since on its own clock. For
 * the loop only.
 */
public final class KeyAges {
  /** After an accepted loss the same age could come again, so only a short time counts. */
  private static final long UNSAVED_NANOS_MAX = TimeUnit.SECONDS.toNanos(1);

  private final Map<Integer, Sighting> byShard = new HashMap<>();

  private record Sighting(long generation, long ageNanos, long atNanos) {}

  /** For a new owner: returns for how long the keys are known to have had this saved age. */
  long unsavedNanos(int shard, long generation, long ageNanos, long nowNanos) {
    Sighting first = byShard.get(shard);
    if (first == null || first.generation != generation || first.ageNanos != ageNanos) {
      byShard.put(shard, new Sighting(generation, ageNanos, nowNanos));
      return 0;
    }
    return Math.min(nowNanos - first.atNanos, UNSAVED_NANOS_MAX);
  }
}
