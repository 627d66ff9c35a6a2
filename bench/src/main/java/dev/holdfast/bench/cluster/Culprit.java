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
          strike(event, victims);
          if (event.kind() != Event.Kind.LOSE_NODE)
            for (var node : victims) Lookout.awaitReady(node);
          names.forEach(busy::remove);
        };
    return new Begun(victims, Duration.ZERO, rest);
  }

  private void strike(Event event, List<Node> nodes) throws IOException, InterruptedException {
    switch (event.kind()) {
      case KILL_OWNER, KILL_FOLLOWER, KILL_MAJORITY, WIPE_FOLLOWER -> {
        stop(nodes, "KILL");
        if (event.kind() == Event.Kind.WIPE_FOLLOWER) cluster.wipe(nodes.getFirst());
        Thread.sleep(event.outage());
        for (var node : nodes) cluster.launch(node);
      }
      case PAUSE_OWNER, PAUSE_FOLLOWER, PAUSE_MAJORITY -> {
        signal(nodes, "STOP");
        Thread.sleep(event.outage());
        signal(nodes, "CONT");
      }
      case LOSE_NODE -> stop(nodes, "KILL");
      case ROLLING_RESTART -> {
        for (var node : nodes) restart(node);
      }
      case ADD_NODES -> {
        for (var node : nodes) cluster.launch(node);
      }
      case DEPLOY -> cluster.operate("deploy", cluster.variantOfJar().toString());
      case ROLLBACK -> cluster.operate("deploy", "--rollback");
      case PROVIDER_DOWN, SURGE, TAKE_CORES ->
          throw new IllegalArgumentException(event + " strikes no node");
    }
  }

  private void restart(Node node) throws IOException, InterruptedException {
    stop(List.of(node), "TERM");
    Lookout.awaitReady(cluster.launch(node));
    Lookout.require(
        lookout::isAtFullStrength, "the cluster did not recover from restarting " + node.name());
  }

  private List<Node> victims(Event event) throws IOException, InterruptedException {
    return switch (event.kind()) {
      case KILL_OWNER, PAUSE_OWNER -> replicasOfHotShow(true).subList(0, 1);
      case KILL_FOLLOWER, PAUSE_FOLLOWER, WIPE_FOLLOWER, LOSE_NODE ->
          replicasOfHotShow(false).subList(0, 1);
      case KILL_MAJORITY -> {
        var followers = replicasOfHotShow(false);
        var victims = new ArrayList<>(replicasOfHotShow(true));
        victims.addAll(followers.subList(0, (followers.size() + 1) / 2));
        yield victims;
      }
      case PAUSE_MAJORITY -> {
        var followers = replicasOfHotShow(false);
        yield followers.subList(0, Math.min(followers.size(), (followers.size() + 1) / 2 + 1));
      }
      case ROLLING_RESTART -> living();
      case ADD_NODES -> cluster.newNodes((int) event.amount());
      case DEPLOY, ROLLBACK, PROVIDER_DOWN, SURGE, TAKE_CORES -> List.of();
    };
  }

  /** A cluster that is swamped, or between two owners, may take a while to name one that fits. */
  private List<Node> replicasOfHotShow(boolean owner) throws IOException, InterruptedException {
    var fitting = new ArrayList<Node>();
    Lookout.require(
        () -> fitting.addAll(askForReplicas(owner)),
        "the hot show has no living " + (owner ? "owner" : "follower"));
    return fitting;
  }

  private List<Node> askForReplicas(boolean owner) throws InterruptedException {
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

  private static void stop(List<Node> nodes, String signal)
      throws IOException, InterruptedException {
    signal(nodes, signal);
    for (var node : nodes) Lookout.require(() -> !isAlive(node), node.name() + " did not stop");
  }

  private static void signal(List<Node> nodes, String signal)
      throws IOException, InterruptedException {
    var command = new StringBuilder("kill -" + signal);
    nodes.forEach(node -> command.append(' ').append(node.pid()));
    var kill = new ProcessBuilder("sh", "-c", command.toString()).inheritIO().start();
    if (kill.waitFor() != 0) throw new IOException("could not " + command);
  }
}
