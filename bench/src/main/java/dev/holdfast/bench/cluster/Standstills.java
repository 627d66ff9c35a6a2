package dev.holdfast.bench.cluster;

import dev.holdfast.bench.plan.Span;
import java.util.ArrayList;
import java.util.List;

/** The times in which a run's events left no way to grant a hold, or none to charge one. */
public record Standstills(List<Event.Outcome> events, int warmupSeconds) {
  public List<Span> ofProvider() {
    return events.stream()
        .filter(event -> event.kind() == Event.Kind.PROVIDER_DOWN)
        .map(event -> span(event.startSeconds(), event.doneSeconds()))
        .toList();
  }

  /** Two events that each keep a replica away take the majority of three while they overlap. */
  public List<Span> ofMajority() {
    var spans = new ArrayList<Span>();
    var strikes =
        events.stream()
            .filter(event -> !event.struck().isEmpty() && event.kind() != Event.Kind.ADD_NODES)
            .toList();
    for (int i = 0; i < strikes.size(); i++) {
      var event = strikes.get(i);
      if (event.kind() == Event.Kind.KILL_MAJORITY || event.kind() == Event.Kind.PAUSE_MAJORITY) {
        spans.add(span(event.startSeconds(), event.doneSeconds()));
      }
      for (var other : strikes.subList(0, i)) {
        double from = Math.max(event.startSeconds(), other.startSeconds());
        double to = Math.min(backSeconds(event), backSeconds(other));
        if (from < to) spans.add(span(from, to));
      }
    }
    return spans;
  }

  /** A replica that has lost its data counts again only when it has been filled. */
  private static double backSeconds(Event.Outcome event) {
    return event.kind() == Event.Kind.WIPE_FOLLOWER || event.kind() == Event.Kind.LOSE_NODE
        ? event.wholeSeconds().orElse(event.doneSeconds())
        : event.doneSeconds();
  }

  private Span span(double fromSeconds, double toSeconds) {
    return new Span(
        (long) ((warmupSeconds + fromSeconds) * 1e6), (long) ((warmupSeconds + toSeconds) * 1e6));
  }
}
