package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Does events to a cluster of the benchmark's own, with signals. */
record Culprit(OwnCluster cluster, Lookout lookout, Duration outage, String hotShow)
    implements Cause {

  @Override
  public Begun begin(Event event) throws IOException, InterruptedException {
    var victims = victims(event);
    Rest rest =
        () -> {
          for (var node : victims) strike(event.kind(), node);
          if (event.kind() != Event.Kind.LOSE_NODE)
            for (var node : victims) Lookout.awaitReady(node);
        };
    return new Begun(Cause.describe(victims), Duration.ZERO, rest);
  }

  private void strike(Event.Kind kind, Node node) throws IOException, InterruptedException {
    switch (kind) {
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
        Lookout.awaitReady(cluster.launch(node));
        Lookout.require(
            lookout::isAtFullStrength,
            "the cluster did not recover from restarting " + node.name());
      }
      case ADD_NODES -> cluster.launch(node);
    }
  }

  private List<Node> victims(Event event) throws IOException, InterruptedException {
    return switch (event.kind()) {
      case KILL_OWNER, PAUSE_OWNER -> List.of(replicaOfHotShow(true));
      case KILL_FOLLOWER, LOSE_NODE -> List.of(replicaOfHotShow(false));
      case ROLLING_RESTART -> living();
      case ADD_NODES -> cluster.newNodes(event.count());
    };
  }

  private Node replicaOfHotShow(boolean owner) throws IOException, InterruptedException {
    var placement =
        lookout
            .askAnyNode("/objects/show/" + hotShow)
            .orElseThrow(() -> new IOException("no node knows the hot show"));
    var replicas = placement.path("replicas").valueStream().map(JsonNode::asString).toList();
    return living().stream()
        .filter(node -> replicas.contains(node.name()))
        .filter(node -> node.name().equals(placement.path("owner").asString("")) == owner)
        .findFirst()
        .orElseThrow(() -> new IOException("no living node fits " + placement));
  }

  private List<Node> living() {
    return cluster.nodes().stream().filter(Culprit::isAlive).toList();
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
