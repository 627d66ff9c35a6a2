package dev.holdfast.bench.cluster;

import dev.holdfast.bench.record.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.DoubleSupplier;

/** Follows a run's events, one at a time, and times the cluster's recovery from each. */
public final class Events {
  /** Before this, a node may say that all is well only because it has not yet heard otherwise. */
  private static final Duration NOTICE = Duration.ofSeconds(1);

  /** Longer than the balancer waits after the roster has changed. */
  private static final double STILL_SECONDS = 15;

  private final Lookout lookout;
  private final Cause cause;
  private final List<Event> events;
  private final List<Event.Outcome> outcomes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  public Events(Target target, List<Event> events, Duration outage, String hotShow) {
    this.events = events;
    lookout = new Lookout(target);
    cause =
        switch (target) {
          case OwnCluster own -> new Culprit(own, lookout, outage, hotShow);
          case RunningCluster running -> new Witness(running, lookout, hotShow);
        };
  }

  public void start(RunClock clock, int warmupSeconds) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            for (var event : events) {
              clock.sleepUntil(event.at().plusSeconds(warmupSeconds).toNanos() / 1000);
              outcomes.add(follow(event, () -> clock.micros() / 1e6 - warmupSeconds));
            }
            finished.complete(true);
          } catch (IOException | InterruptedException | RuntimeException e) {
            finished.completeExceptionally(e);
          }
        });
  }

  /** Waits for the last event to be over, even if that is after the load has ended. */
  public void finish() throws InterruptedException {
    try {
      finished.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("an event could not be carried out", e);
    }
  }

  public List<Event.Outcome> outcomes() {
    return outcomes;
  }

  private Event.Outcome follow(Event event, DoubleSupplier seconds)
      throws IOException, InterruptedException {
    var begun = cause.begin(event);
    double start = seconds.getAsDouble() - begun.ago().toNanos() / 1e9;
    System.out.println("--- " + event.kind().label() + ": " + begun.nodes());
    begun.rest().await();
    double done = seconds.getAsDouble();
    if (event.kind() == Event.Kind.LOSE_NODE) Thread.sleep(NOTICE);
    var whole =
        event.kind() == Event.Kind.ADD_NODES ? awaitStillness(seconds) : awaitStrength(seconds);
    System.out.println(whole.isPresent() ? "--- at full strength" : "--- still short of replicas");
    return new Event.Outcome(event.kind(), begun.nodes(), start, done, whole, lookout.shares());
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
