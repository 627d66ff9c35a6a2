package dev.holdfast.bench.cluster;

import dev.holdfast.bench.wire.Trust;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a cluster.json says. Its pids are believed only if the nodes are on loopback. */
record ClusterFile(
    List<Node> nodes,
    Map<String, Long> coordinators,
    List<Path> runFolders,
    Map<String, Path> dataFolders) {
  static ClusterFile read(Path path) throws IOException {
    try {
      var json = JsonMapper.shared().readTree(Files.readString(path));
      var firstHost =
          URI.create(json.required("nodes").required(0).required("http").asString()).getHost();
      boolean local = InetAddress.getByName(firstHost).isLoopbackAddress();
      var nodes = json.path("nodes").valueStream().map(node -> node(node, local)).toList();
      if (local && json.has("tls")) Trust.adopt(Path.of(json.required("tls").asString()));
      var coordinators = new TreeMap<String, Long>();
      for (var member : json.path("coordinators")) {
        if (local)
          coordinators.put(member.required("name").asString(), member.path("pid").asLong(0));
      }
      var dataFolders = new TreeMap<String, Path>();
      for (var node : json.path("nodes")) {
        if (node.has("data"))
          dataFolders.put(node.path("name").asString(), Path.of(node.path("data").asString()));
      }
      var runFolders = json.findValuesAsString("run").stream().map(Path::of).toList();
      return new ClusterFile(nodes, coordinators, runFolders, dataFolders);
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      throw new IOException("cannot read the cluster from " + path + ": " + e, e);
    }
  }

  private static Node node(JsonNode json, boolean local) {
    return new Node(
        json.required("name").asString(),
        local ? json.path("pid").asLong(0) : 0,
        URI.create(json.required("http").asString()),
        URI.create(json.required("admin").asString()),
        json.path("command").valueStream().map(JsonNode::asString).toList());
  }
}
