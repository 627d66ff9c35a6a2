package dev.holdfast.faults.it;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;

/** A load balancer in front of one node, which mistreats each POST as a test tells it to. */
final class DroppingProxy implements AutoCloseable {
  /** What happens to one POST. */
  enum Fate {
    PASS,
    /** The connection is dropped, and the request goes on only at {@link #deliverLate}. */
    DROP_AND_DELAY,
    /** The node answers, and then the connection is dropped. */
    DROP_THE_ANSWER,
    /** The proxy answers 429 itself. */
    SHED,
    /** The proxy answers 403 itself. */
    FORBID
  }

  private final URI node;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Queue<Fate> fates = new ConcurrentLinkedQueue<>();
  private final Queue<HttpRequest> delayed = new ConcurrentLinkedQueue<>();

  DroppingProxy(URI node) throws IOException {
    this.node = node;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  String address() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Sets the fates of the next POSTs. Those after them pass. */
  void plan(List<Fate> next) {
    fates.addAll(next);
  }

  /** Sends the node the requests that were delayed, and returns the statuses of its answers. */
  List<Integer> deliverLate() {
    return delayed.stream().map(request -> forward(request).statusCode()).toList();
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }

  /** Closing an exchange that has no answer drops its connection. */
  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpRequest request = copyOf(exchange);
      Fate planned = request.method().equals("POST") ? fates.poll() : null;
      switch (planned == null ? Fate.PASS : planned) {
        case PASS -> relay(forward(request), exchange);
        case DROP_AND_DELAY -> delayed.add(request);
        case DROP_THE_ANSWER -> forward(request);
        case SHED -> exchange.sendResponseHeaders(429, -1);
        case FORBID -> exchange.sendResponseHeaders(403, -1);
      }
    }
  }

  private HttpRequest copyOf(HttpExchange exchange) throws IOException {
    var body = HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
    var request =
        HttpRequest.newBuilder(node.resolve(exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), body);
    exchange
        .getRequestHeaders()
        .forEach((name, values) -> {
          if (!name.matches("(?i)host|connection|content-length")) {
            values.forEach(value -> request.header(name, value));
          }
        });
    return request.build();
  }

  private HttpResponse<byte[]> forward(HttpRequest request) {
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private static void relay(HttpResponse<byte[]> answer, HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().putAll(answer.headers().map());
    exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
    exchange.getResponseBody().write(answer.body());
  }
}
