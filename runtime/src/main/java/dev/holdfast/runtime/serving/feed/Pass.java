package dev.holdfast.runtime.serving.feed;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One thread's pass over some watchers. Those who were at the same version get the same changes,
 * however long the pass takes and whatever is pushed meanwhile. Otherwise a slow pass would leave
 * them at different versions, each of which costs the next pass an encoding, and so slows it more.
 */
public final class Pass {
  /**
   * Other feeds' watchers wait while one's changes are folded, so the rest wait for a later pass.
   */
  private static final long FOLDING_NANOS_MAX = 200_000_000;

  private record Start(Mirror mirror, Watch.Place place) {}

  private final Map<Start, Watch.Message> changes = new HashMap<>();
  private final Map<Mirror, Long> foldingNanos = new HashMap<>();
  private final long nowNanos;

  /** Begins a pass. */
  public Pass(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /**
   * Makes the changes for watchers who are about to be served, so that those of one feed all end at
   * one version. Otherwise a push would come between two slow encodings, and watchers who were once
   * apart would need a message each for ever.
   */
  public void unite(List<Watch> watches) {
    var places = new LinkedHashMap<Mirror, Set<Watch.Place>>();
    for (Watch watch : watches) {
      if (watch.mirror().mayHaveChangesAfter(watch.place())) {
        places.computeIfAbsent(watch.mirror(), _ -> new LinkedHashSet<>()).add(watch.place());
      }
    }
    places.forEach((mirror, starts) -> {
      if (starts.size() > 1) {
        mirror.encodeToOneVersion(starts, this);
      }
    });
  }

  /** Returns when the pass began. */
  public long nowNanos() {
    return nowNanos;
  }

  long foldingNanosLeft(Mirror mirror) {
    return FOLDING_NANOS_MAX - foldingNanos.getOrDefault(mirror, 0L);
  }

  void onFolded(Mirror mirror, long nanos) {
    foldingNanos.merge(mirror, nanos, Long::sum);
  }

  Watch.@Nullable Message changesAfter(Mirror mirror, Watch.Place place) {
    return changes.get(new Start(mirror, place));
  }

  void remember(Mirror mirror, Watch.Place place, Watch.Message message) {
    changes.put(new Start(mirror, place), message);
  }
}
