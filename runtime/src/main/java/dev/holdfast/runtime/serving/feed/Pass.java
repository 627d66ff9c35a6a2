package dev.holdfast.runtime.serving.feed;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One thread's pass over some watchers. Those who were at the same version get the same changes,
 * however long the pass takes and whatever is pushed meanwhile. Otherwise a slow pass would leave
 * them at different versions, each of which costs the next pass an encoding, and so slows it more.
 */
public final class Pass {
  private record Start(Mirror mirror, Watch.Place place) {}

  private final Map<Start, Watch.Message> changes = new HashMap<>();
  private final long nowNanos;

  /** Begins a pass. */
  public Pass(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** Returns when the pass began. */
  public long nowNanos() {
    return nowNanos;
  }

  Watch.@Nullable Message changesAfter(Mirror mirror, Watch.Place place) {
    return changes.get(new Start(mirror, place));
  }

  void remember(Mirror mirror, Watch.Place place, Watch.Message message) {
    changes.put(new Start(mirror, place), message);
  }
}
