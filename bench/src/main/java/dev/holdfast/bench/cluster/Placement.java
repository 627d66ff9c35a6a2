package dev.holdfast.bench.cluster;

import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The names of the nodes that hold a show. The owner's is empty while the show has none. */
record Placement(String owner, List<String> replicas) {
  /** Empty if none of the nodes answers. */
  static Optional<Placement> of(String show, List<Node> nodes) throws InterruptedException {
    return Lookout.askAny(nodes, "/objects/show/" + show)
        .map(json ->
            new Placement(
                json.path("owner").asString(""),
                json.path("replicas").valueStream().map(JsonNode::asString).toList()));
  }
}
