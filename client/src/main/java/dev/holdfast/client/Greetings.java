package dev.holdfast.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The first request to each address. It names a key's time that is long past, which a node refuses
 * before it asks who is calling. The refusal has the cluster's time and id, and shows that {@code
 * Holdfast-Key-Time} gets through.
 */
final class Greetings {
  private final Wire wire;
  private final Consumer<HttpResponse<?>> learner;
  private final Map<URI, CompletableFuture<Outcome>> byNode = new ConcurrentHashMap<>();

  enum Outcome {
    /** A node has refused it, or a proxy does not pass its path on. It is not sent again. */
    DONE,
    /** The answer was a passing error. */
    UNCLEAR,
    /** A node answered as if it had no {@code Holdfast-Key-Time}. */
    STRIPPED
  }

  Greetings(Wire wire, Consumer<HttpResponse<?>> learner) {
    this.wire = wire;
    this.learner = learner;
  }

  /** All who ask meanwhile share one request. It fails if no answer comes. */
  CompletableFuture<Outcome> greet(URI node, Map<String, String> headers, Duration timeout) {
    return byNode.compute(
        node,
        (unused, last) -> last == null || isSpent(last) ? send(node, headers, timeout) : last);
  }

  private static boolean isSpent(CompletableFuture<Outcome> greeting) {
    return greeting.isDone()
        && (greeting.isCompletedExceptionally() || greeting.join() != Outcome.DONE);
  }

  private CompletableFuture<Outcome> send(URI node, Map<String, String> headers, Duration timeout) {
    var request = HttpRequest.newBuilder(Wire.uriAt(node, "/.holdfast/greeting"));
    headers.forEach(request::header);
    return wire.send(request.header("Holdfast-Key-Time", "0").build(), timeout)
        .thenApply(this::read);
  }

  private Outcome read(HttpResponse<?> response) {
    learner.accept(response);
    int status = response.statusCode();
    if (response.headers().firstValue("Holdfast-Time").isEmpty()) {
      return status >= 500 || status == 429 ? Outcome.UNCLEAR : Outcome.DONE;
    }
    return switch (status) {
      case 412 -> Outcome.DONE;
      case 401, 404 -> Outcome.STRIPPED;
      default -> Outcome.UNCLEAR;
    };
  }
}
