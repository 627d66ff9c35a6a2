package dev.holdfast.bench.cluster;

import dev.holdfast.bench.record.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Follows a run's events, and times the cluster's recovery from each. */
public final class Events {
  /** Before this, a node may say that all is well only because it has not yet heard otherwise. */
  private static final Duration NOTICE = Duration.ofSeconds(1);

  /** Longer than the balancer waits after the roster has changed. */
  private static final double STILL_SECONDS = 15;

  private final Target target;
  private final Lookout lookout;
  private final Cause cause;

  /** The events of one sequence wait for each other. The sequences run side by side. */
  private final List<List<Event>> sequences = new ArrayList<>();

  private final List<Event.Outcome> outcomes = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Boolean>> running = new ArrayList<>();

  /**
   * @param overlap whether an event on nodes begins at its time even if the last is not over
   * @param hotShow the name of the date that is on sale
   */
  public Events(Target target, List<Event> events, boolean overlap, Supplier<String> hotShow) {
    this.target = target;
    lookout = new Lookout(target);
    cause =
        switch (target) {
          case OwnCluster own -> new Culprit(own, lookout, hotShow);
          case RunningCluster running -> new Witness(running, lookout, hotShow);
        };
    var inTurn = new ArrayList<Event>();
    sequences.add(inTurn);
    for (var event : events) {
      if (overlap || event.kind().strikesNoNode()) sequences.add(List.of(event));
      else inTurn.add(event);
    }
  }

  public void start(RunClock clock, int warmupSeconds) {
    for (var sequence : sequences) {
      var finished = new CompletableFuture<Boolean>();
      running.add(finished);
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            try {
              for (var event : sequence) {
                clock.sleepUntil(event.span(warmupSeconds).fromMicros());
                outcomes.add(follow(event, () -> clock.micros() / 1e6 - warmupSeconds));
              }
              finished.complete(true);
            } catch (IOException | InterruptedException | RuntimeException e) {
              finished.completeExceptionally(e);
            }
          });
    }
  }

  /** Waits for the last event to be over, even if that is after the load has ended. */
  public void finish() throws InterruptedException {
    try {
      for (var finished : running) finished.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("an event could not be carried out", e);
    }
  }

  /** In the order in which they began. */
  public List<Event.Outcome> outcomes() {
    return outcomes.stream()
        .sorted(Comparator.comparingDouble(Event.Outcome::startSeconds))
        .toList();
  }

  private Event.Outcome follow(Event event, DoubleSupplier seconds)
      throws IOException, InterruptedException {
    var begun =
        event.kind().strikesNoNode()
            ? new Cause.Begun("no node", List.of(), Duration.ZERO, () -> sitOut(event))
            : cause.begin(event);
    double start = seconds.getAsDouble() - begun.ago().toNanos() / 1e9;
    System.out.println("--- " + event.kind().label() + ": " + begun.nodes());
    begun.rest().await();
    double done = seconds.getAsDouble();
    if (event.kind() == Event.Kind.LOSE_NODE) Thread.sleep(NOTICE);
    var whole =
        event.kind() == Event.Kind.ADD_NODES ? awaitStillness(seconds) : awaitStrength(seconds);
    System.out.println(whole.isPresent() ? "--- at full strength" : "--- still short of replicas");
    return new Event.Outcome(
        event.kind(),
        begun.nodes(),
        start,
        done,
        whole,
        lookout.shares(),
        event.kind() == Event.Kind.ROLLING_RESTART ? Set.of() : placesOf(begun.victims()));
  }

  /** The buyers and the provider bring their events about by their own plan. */
  private static void sitOut(Event event) throws IOException, InterruptedException {
    try (var _ =
        event.kind() == Event.Kind.TAKE_CORES ? BusyHost.takeWhole((int) event.amount()) : null) {
      Thread.sleep(event.outage());
    }
  }

  private Set<Integer> placesOf(List<Node> victims) {
    var names = target.nodes().stream().map(Node::name).toList();
    return victims.stream().map(node -> names.indexOf(node.name())).collect(Collectors.toSet());
  }

  private OptionalDouble awaitStrength(DoubleSupplier seconds) throws InterruptedException {
    return Lookout.await(lookout::isAtFullStrength)
        ? OptionalDouble.of(seconds.getAsDouble())
        : OptionalDouble.empty();
  }

  /** Growing is over when shards have stopped moving, which shows only some time afterwards. */
  private OptionalDouble awaitStillness(DoubleSupplier seconds) throws InterruptedException {
    var last =
        new Object() {
          Map<String, Usage.Share> shares = Map.of();
          double movedAt;
        };
    boolean still =
        Lookout.await(() -> {
          var shares = lookout.shares();
          if (!shares.equals(last.shares) || !lookout.isAtFullStrength()) {
            last.shares = shares;
            last.movedAt = seconds.getAsDouble();
          }
          return seconds.getAsDouble() - last.movedAt > STILL_SECONDS;
        });
    return still ? OptionalDouble.of(last.movedAt) : OptionalDouble.empty();
  }
}
