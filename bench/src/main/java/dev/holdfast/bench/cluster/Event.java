package dev.holdfast.bench.cluster;

import dev.holdfast.bench.plan.Span;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Something to do to the cluster, at a time after the warm-up.
 *
 * @param amount how many nodes join or cores are taken, or how many times as large a surge is
 * @param length how long it lasts, or null for the run's usual outage
 */
public record Event(Duration at, Kind kind, double amount, @Nullable Duration length) {
  /** The owner and the followers are those of the hot show. */
  public enum Kind {
    KILL_OWNER,
    PAUSE_OWNER,
    KILL_FOLLOWER,
    PAUSE_FOLLOWER,
    WIPE_FOLLOWER,
    KILL_MAJORITY,
    PAUSE_MAJORITY,
    LOSE_NODE,
    ROLLING_RESTART,
    ADD_NODES,
    DEPLOY,
    ROLLBACK,
    PROVIDER_DOWN,
    SURGE,
    TAKE_CORES;

    public boolean strikesNoNode() {
      return this == PROVIDER_DOWN || this == SURGE || this == TAKE_CORES;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public Event lastingByDefault(Duration outage) {
    return length == null ? new Event(at, kind, amount, outage) : this;
  }

  public Event movedTo(Duration time) {
    return new Event(time, kind, amount, length);
  }

  Duration outage() {
    return Objects.requireNonNull(length);
  }

  public Span span(int warmupSeconds) {
    var from = at.plusSeconds(warmupSeconds);
    return new Span(from.toNanos() / 1000, from.plus(outage()).toNanos() / 1000);
  }

  /**
   * What came of an event, in seconds after the warm-up.
   *
   * @param doneSeconds when the last node concerned was ready again, or lost
   * @param wholeSeconds when no shard was short of a replica any more, or after growing when the
   *     last shard had moved, if that time came
   * @param shares what each node held by then
   * @param struck the places in the run's list of the nodes that were killed or paused
   */
  public record Outcome(
      Kind kind,
      String nodes,
      double startSeconds,
      double doneSeconds,
      OptionalDouble wholeSeconds,
      Map<String, Usage.Share> shares,
      Set<Integer> struck) {}
}
