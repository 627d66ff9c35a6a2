package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Asks a cluster's admin ports how it is. */
record Lookout(Target target) {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Something to wait for. */
  interface Condition {
    boolean holds() throws InterruptedException;
  }

  /** Returns whether it came true in time. */
  static boolean await(Condition condition) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadline > 0) return false;
      Thread.sleep(POLL);
    }
    return true;
  }

  static void require(Condition condition, String otherwise)
      throws IOException, InterruptedException {
    if (!await(condition)) throw new IOException(otherwise);
  }

  static boolean isReady(Node node) throws InterruptedException {
    return node.ask("/health/ready").isPresent();
  }

  static void awaitReady(Node node) throws IOException, InterruptedException {
    require(() -> isReady(node), node.name() + " did not get ready");
  }

  boolean isAtFullStrength() throws InterruptedException {
    return askAnyNode("/cluster")
        .filter(status -> status.path("underReplicatedShards").asInt(-1) == 0)
        .isPresent();
  }

  /** What each node that is up holds, by its name. */
  Map<String, Usage.Share> shares() throws InterruptedException {
    var shares = new TreeMap<String, Usage.Share>();
    askAnyNode("/cluster").stream()
        .flatMap(status -> status.path("nodes").valueStream())
        .filter(node -> node.path("up").asBoolean(false))
        .forEach(node ->
            shares.put(
                node.path("name").asString(),
                new Usage.Share(node.path("replicas").asInt(), node.path("owned").asInt())));
    return shares;
  }

  private Optional<JsonNode> askAnyNode(String path) throws InterruptedException {
    return askAny(target.nodes(), path);
  }

  static Optional<JsonNode> askAny(List<Node> nodes, String path) throws InterruptedException {
    for (var node : nodes) {
      var text = node.ask(path);
      if (text.isPresent()) return text.map(JsonMapper.shared()::readTree);
    }
    return Optional.empty();
  }
}
