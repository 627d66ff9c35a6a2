package dev.holdfast.cli.operate;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.ClusterHealth;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The admin port of a cluster that has one node, {@code n1}, and one shard. */
final class FakeAdminPort implements AutoCloseable {
  private final HttpServer server;

  /** {@code answers} gives the value for each path, or nothing for a 503. */
  FakeAdminPort(Function<String, Optional<?>> answers) throws IOException {
    this(answers, 503);
  }

  FakeAdminPort(Function<String, Optional<?>> answers, int refusal) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            Optional<?> answer = answers.apply(exchange.getRequestURI().getPath());
            byte[] body = Json.write(answer.isPresent() ? answer.get() : Map.of("detail", "No."));
            exchange.sendResponseHeaders(answer.isPresent() ? 200 : refusal, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

  static ClusterHealth health(boolean coordinatorUp, String state, int replicas, int leftOut) {
    var node =
        new ClusterHealth.Node(
            "n1", true, true, "default", "m", state, replicas, replicas, leftOut);
    return new ClusterHealth(
        List.of(node), coordinatorUp, 1, 0, 0, List.of(), List.of(), List.of());
  }

  InetSocketAddress address() {
    return server.getAddress();
  }

  AdminPort admin() {
    var admin = new AdminPort();
    admin.addresses = List.of(address());
    return admin;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
