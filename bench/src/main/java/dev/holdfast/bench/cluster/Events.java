package dev.holdfast.bench.cluster;

import dev.holdfast.bench.record.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Causes a run's events, one at a time, and times the cluster's return to full strength. */
public final class Events {
  private static final long POLL_MILLIS = 200;

  /** Before this, a node may say that all is well only because it has not yet heard otherwise. */
  private static final long NOTICE_MILLIS = 1000;

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Target target;
  private final List<Event> events;
  private final Duration outage;
  private final String hotShow;
  private final List<Event.Outcome> outcomes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  public Events(Target target, List<Event> events, Duration outage, String hotShow) {
    this.target = target;
    this.events = events;
    this.outage = outage;
    this.hotShow = hotShow;
  }

  public void start(RunClock clock, int warmupSeconds) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            for (var event : events) cause(event, clock, warmupSeconds);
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

  private void cause(Event event, RunClock clock, int warmupSeconds)
      throws IOException, InterruptedException {
    var cluster = (OwnCluster) target;
    clock.sleepUntil(event.at().plusSeconds(warmupSeconds).toNanos() / 1000);
    var victims = victims(event, cluster);
    var names =
        victims.stream()
            .map(node -> node.name() + " " + node.http().getRawAuthority())
            .collect(Collectors.joining(", "));
    double start = clock.micros() / 1e6 - warmupSeconds;
    System.out.println("--- " + event.kind().label() + ": " + names);
    for (var node : victims) {
      switch (event.kind()) {
        case KILL_OWNER, KILL_FOLLOWER -> {
          stop(node, "KILL");
          Thread.sleep(outage);
          cluster.launch(node);
        }
        case PAUSE_OWNER -> {
          signal(node, "STOP");
          Thread.sleep(outage);
          signal(node, "CONT");
        }
        case LOSE_NODE -> stop(node, "KILL");
        case ROLLING_RESTART -> {
          stop(node, "TERM");
          awaitReady(cluster.launch(node));
          if (!awaitFullStrength())
            throw new IOException("the cluster did not recover from restarting " + node.name());
        }
        case ADD_NODES -> cluster.launch(node);
      }
    }
    double done = clock.micros() / 1e6 - warmupSeconds;
    if (event.kind() != Event.Kind.LOSE_NODE) for (var node : victims) awaitReady(node);
    else Thread.sleep(NOTICE_MILLIS);
    var whole =
        awaitFullStrength()
            ? OptionalDouble.of(clock.micros() / 1e6 - warmupSeconds)
            : OptionalDouble.empty();
    System.out.println(whole.isPresent() ? "--- at full strength" : "--- still short of replicas");
    outcomes.add(new Event.Outcome(event.kind(), names, start, done, whole));
  }

  private List<Node> victims(Event event, OwnCluster cluster)
      throws IOException, InterruptedException {
    return switch (event.kind()) {
      case KILL_OWNER, PAUSE_OWNER -> List.of(replicaOfHotShow(true));
      case KILL_FOLLOWER, LOSE_NODE -> List.of(replicaOfHotShow(false));
      case ROLLING_RESTART -> living();
      case ADD_NODES -> cluster.newNodes(event.count());
    };
  }

  private Node replicaOfHotShow(boolean owner) throws IOException, InterruptedException {
    var placement =
        askAnyNode("/objects/show/" + hotShow)
            .orElseThrow(() -> new IOException("no node knows the hot show"));
    var replicas = placement.path("replicas").valueStream().map(JsonNode::asString).toList();
    return living().stream()
        .filter(node -> replicas.contains(node.name()))
        .filter(node -> node.name().equals(placement.path("owner").asString("")) == owner)
        .findFirst()
        .orElseThrow(() -> new IOException("no living node fits " + placement));
  }

  private static void awaitReady(Node node) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (node.ask("/health/ready").isEmpty()) {
      if (System.nanoTime() - deadline > 0)
        throw new IOException(node.name() + " did not get ready");
      Thread.sleep(POLL_MILLIS);
    }
  }

  private boolean awaitFullStrength() throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      if (askAnyNode("/cluster")
          .filter(status -> status.path("underReplicatedShards").asInt(-1) == 0)
          .isPresent()) return true;
      Thread.sleep(POLL_MILLIS);
    }
    return false;
  }

  private Optional<JsonNode> askAnyNode(String path) throws InterruptedException {
    for (var node : living()) {
      var text = node.ask(path);
      if (text.isPresent()) return text.map(JsonMapper.shared()::readTree);
    }
    return Optional.empty();
  }

  private List<Node> living() {
    return target.nodes().stream().filter(Events::isAlive).toList();
  }

  private static boolean isAlive(Node node) {
    return ProcessHandle.of(node.pid()).filter(ProcessHandle::isAlive).isPresent();
  }

  private static void stop(Node node, String signal) throws IOException, InterruptedException {
    signal(node, signal);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (isAlive(node)) {
      if (System.nanoTime() - deadline > 0) throw new IOException(node.name() + " did not stop");
      Thread.sleep(10);
    }
  }

  private static void signal(Node node, String signal) throws IOException, InterruptedException {
    var kill =
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid()).inheritIO().start();
    if (kill.waitFor() != 0)
      throw new IOException("could not send " + signal + " to " + node.name());
  }
}
