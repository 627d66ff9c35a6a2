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
 * Holdfast-Key-Time} gets through. It is sent again once this machine's clock has been set, since
 * the next key would have a wrong time.
 */
final class Greetings {
  private static final long CLOCK_STEP_MILLIS_MAX = 60_000;

  private final Wire wire;
  private final ClusterClock clock;
  private final Consumer<HttpResponse<?>> learner;
  private final Map<URI, Greeting> byNode = new ConcurrentHashMap<>();

  private record Greeting(CompletableFuture<Outcome> outcome, long clockSettingMillis) {}

  enum Outcome {
    /** A node has refused it, or a proxy does not pass its path on. It is not sent again. */
    DONE,
    /** The answer was a passing error. */
    UNCLEAR,
    /** A node answered as if it had no {@code Holdfast-Key-Time}. */
    STRIPPED
  }

  Greetings(Wire wire, ClusterClock clock, Consumer<HttpResponse<?>> learner) {
    this.wire = wire;
    this.clock = clock;
    this.learner = learner;
  }

  /** All who ask meanwhile share one request. It fails if no answer comes. */
  CompletableFuture<Outcome> greet(URI node, Map<String, String> headers, Duration timeout) {
    long setting = clock.settingMillis();
    return byNode.compute(
            node,
            (unused, last) ->
                last == null || isSpent(last, setting)
                    ? new Greeting(send(node, headers, timeout), setting)
                    : last)
        .outcome;
  }

  private static boolean isSpent(Greeting last, long clockSettingMillis) {
    return last.outcome.isDone()
        && (last.outcome.isCompletedExceptionally()
            || last.outcome.join() != Outcome.DONE
            || Math.abs(clockSettingMillis - last.clockSettingMillis) > CLOCK_STEP_MILLIS_MAX);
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
