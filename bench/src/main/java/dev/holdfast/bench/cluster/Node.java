package dev.holdfast.bench.cluster;

import dev.holdfast.bench.wire.Web;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A node as cluster.json describes it. Its pid is 0 unless it runs on this machine. */
public record Node(
    String name, long pid, URI http, @Nullable URI admin, String data, List<String> command) {
  public static List<Node> readAll(Path clusterFile) throws IOException {
    try {
      var nodes = new ArrayList<Node>();
      for (var node :
          JsonMapper.shared().readTree(Files.readString(clusterFile)).required("nodes")) {
        var http = URI.create(node.required("http").asString());
        boolean local = InetAddress.getByName(http.getHost()).isLoopbackAddress();
        nodes.add(
            new Node(
                node.required("name").asString(),
                local ? node.path("pid").asLong(0) : 0,
                http,
                URI.create(node.required("admin").asString()),
                node.path("data").asString(""),
                node.path("command").valueStream().map(JsonNode::asString).toList()));
      }
      return nodes;
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      throw new IOException("cannot read the cluster from " + clusterFile + ": " + e, e);
    }
  }

  Node withPid(long newPid) {
    return new Node(name, newPid, http, admin, data, command);
  }

  Optional<String> ask(String adminPath) throws InterruptedException {
    return admin == null ? Optional.empty() : Web.text(admin, adminPath);
  }
}
