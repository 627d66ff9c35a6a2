package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Watches for events that somebody else does to a running cluster, whose machines the benchmark
 * cannot reach. It goes by the admin ports: a node that is killed, paused or stopping is not ready.
 */
final class Witness implements Cause {
  private final RunningCluster cluster;
  private final Lookout lookout;
  private final Supplier<String> hotShow;

  /** When the last look began that found nothing changed. */
  private long calmAtNanos;

  Witness(RunningCluster cluster, Lookout lookout, Supplier<String> hotShow) {
    this.hotShow = hotShow;
    this.cluster = cluster;
    this.lookout = lookout;
  }

  @Override
  public Begun begin(Event event) throws IOException, InterruptedException {
    if (event.kind() == Event.Kind.ADD_NODES) return awaitNewcomers(event);
    if (event.kind() == Event.Kind.DEPLOY || event.kind() == Event.Kind.ROLLBACK) {
      throw new IOException(event.kind().label() + " needs a cluster of the benchmark's own");
    }
    var present = new ArrayList<>(cluster.nodes());
    present.removeAll(unready(present));
    var gone = new LinkedHashSet<Node>();
    var ago = awaitChange(event, () -> gone.addAll(unready(present)));
    var first = List.copyOf(gone);
    return switch (event.kind()) {
      case LOSE_NODE -> new Begun(first, ago, () -> {});
      case ROLLING_RESTART -> new Begun(present, ago, () -> awaitTurns(present, gone));
      default -> new Begun(first, ago, () -> awaitTurns(first, gone));
    };
  }

  private Begun awaitNewcomers(Event event) throws IOException, InterruptedException {
    int before = lookout.shares().size();
    var ago = awaitChange(event, () -> lookout.shares().size() > before);
    int after = before + (int) event.amount();
    Rest rest =
        () -> Lookout.require(() -> lookout.shares().size() >= after, "too few nodes joined");
    return new Begun(before + " to " + after + " nodes", List.of(), ago, rest);
  }

  /** Until each of {@code nodes} has been away, and all are back. */
  private static void awaitTurns(List<Node> nodes, Set<Node> gone)
      throws IOException, InterruptedException {
    while (!gone.containsAll(nodes)) {
      Lookout.require(() -> gone.addAll(unready(nodes)), "not every node was restarted");
    }
    for (var node : nodes) Lookout.awaitReady(node);
  }

  private Duration awaitChange(Event event, Lookout.Condition changed)
      throws IOException, InterruptedException {
    System.out.println(
        "--- watching for " + event.kind().label() + "; the hot show is " + hotShow.get());
    calmAtNanos = System.nanoTime();
    Lookout.require(
        () -> {
          long lookedAt = System.nanoTime();
          if (changed.holds()) return true;
          calmAtNanos = lookedAt;
          return false;
        },
        "nobody caused " + event.kind().label());
    return Duration.ofNanos(System.nanoTime() - calmAtNanos);
  }

  private static List<Node> unready(List<Node> nodes) throws InterruptedException {
    var unready = new ArrayList<Node>();
    for (var node : nodes) if (!Lookout.isReady(node)) unready.add(node);
    return unready;
  }
}
