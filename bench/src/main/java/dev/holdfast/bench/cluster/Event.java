package dev.holdfast.bench.cluster;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;

/** Something to do to the cluster, at a time after the warm-up. */
public record Event(Duration at, Kind kind, int count) {
  /** The owner and the followers are those of the hot show. */
  public enum Kind {
    KILL_OWNER,
    PAUSE_OWNER,
    KILL_FOLLOWER,
    LOSE_NODE,
    ROLLING_RESTART,
    ADD_NODES;

    public String label() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * What came of an event, in seconds after the warm-up.
   *
   * @param doneSeconds when the last node concerned was ready again, or lost
   * @param wholeSeconds when no shard was short of a replica any more, or after growing when the
   *     last shard had moved, if that time came
   * @param shares what each node held by then
   */
  public record Outcome(
      Kind kind,
      String nodes,
      double startSeconds,
      double doneSeconds,
      OptionalDouble wholeSeconds,
      Map<String, Usage.Share> shares) {}
}
