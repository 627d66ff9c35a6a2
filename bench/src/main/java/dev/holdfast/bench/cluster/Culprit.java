package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Does events to a cluster of the benchmark's own, with signals. */
final class Culprit implements Cause {
  private final OwnCluster cluster;
  private final Lookout lookout;
  private final Supplier<String> hotShow;

  /** The nodes that an event is under way on. One that overlaps it must choose another. */
  private final Set<String> busy = ConcurrentHashMap.newKeySet();

  Culprit(OwnCluster cluster, Lookout lookout, Supplier<String> hotShow) {
    this.cluster = cluster;
    this.lookout = lookout;
    this.hotShow = hotShow;
  }

  @Override
  public synchronized Begun begin(Event event) throws IOException, InterruptedException {
    var victims = victims(event);
    var names = victims.stream().map(Node::name).toList();
    busy.addAll(names);
    Rest rest =
        () -> {
          for (var node : victims) strike(event, node);
          if (event.kind() != Event.Kind.LOSE_NODE)
            for (var node : victims) Lookout.awaitReady(node);
          names.forEach(busy::remove);
        };
    return new Begun(victims, Duration.ZERO, rest);
  }

  private void strike(Event event, Node node) throws IOException, InterruptedException {
    switch (event.kind()) {
      case KILL_OWNER, KILL_FOLLOWER, WIPE_FOLLOWER -> {
        stop(node, "KILL");
        if (event.kind() == Event.Kind.WIPE_FOLLOWER) cluster.wipe(node);
        Thread.sleep(event.outage());
        cluster.launch(node);
      }
      case PAUSE_OWNER, PAUSE_FOLLOWER -> {
        signal(node, "STOP");
        Thread.sleep(event.outage());
        signal(node, "CONT");
      }
      case LOSE_NODE -> stop(node, "KILL");
      case ROLLING_RESTART -> {
        stop(node, "TERM");
        Lookout.awaitReady(cluster.launch(node));
        Lookout.require(
            lookout::isAtFullStrength,
            "the cluster did not recover from restarting " + node.name());
      }
      case ADD_NODES -> cluster.launch(node);
      case PROVIDER_DOWN, SURGE -> throw new IllegalArgumentException(event + " strikes no node");
    }
  }

  private List<Node> victims(Event event) throws IOException, InterruptedException {
    return switch (event.kind()) {
      case KILL_OWNER, PAUSE_OWNER -> List.of(replicaOfHotShow(true));
      case KILL_FOLLOWER, PAUSE_FOLLOWER, WIPE_FOLLOWER, LOSE_NODE ->
          List.of(replicaOfHotShow(false));
      case ROLLING_RESTART -> living();
      case ADD_NODES -> cluster.newNodes((int) event.amount());
      case PROVIDER_DOWN, SURGE -> List.of();
    };
  }

  /** A cluster that is swamped, or between two owners, may take a while to name one that fits. */
  private Node replicaOfHotShow(boolean owner) throws IOException, InterruptedException {
    var fitting = new ArrayList<Node>();
    Lookout.require(
        () -> fitting.addAll(replicasOfHotShow(owner)),
        "the hot show has no living " + (owner ? "owner" : "follower"));
    return fitting.getFirst();
  }

  private List<Node> replicasOfHotShow(boolean owner) throws InterruptedException {
    var placement = Lookout.askAny(living(), "/objects/show/" + hotShow.get()).orElse(null);
    if (placement == null) return List.of();
    var replicas = placement.path("replicas").valueStream().map(JsonNode::asString).toList();
    return living().stream()
        .filter(node -> replicas.contains(node.name()))
        .filter(node -> node.name().equals(placement.path("owner").asString("")) == owner)
        .toList();
  }

  private List<Node> living() {
    return cluster.nodes().stream()
        .filter(node -> isAlive(node) && !busy.contains(node.name()))
        .toList();
  }

  private static boolean isAlive(Node node) {
    return ProcessHandle.of(node.pid()).filter(ProcessHandle::isAlive).isPresent();
  }

  private static void stop(Node node, String signal) throws IOException, InterruptedException {
    signal(node, signal);
    Lookout.require(() -> !isAlive(node), node.name() + " did not stop");
  }

  private static void signal(Node node, String signal) throws IOException, InterruptedException {
    var kill =
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid()).inheritIO().start();
    if (kill.waitFor() != 0)
      throw new IOException("could not send " + signal + " to " + node.name());
  }
}
