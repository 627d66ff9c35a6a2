package dev.holdfast.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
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
  private static final Duration REST = Duration.ofSeconds(2);

  /**
   * A proxy that has no node for a moment may answer like one that never passes this path on. It is
   * taken for the latter once nodes were heard at its address between so many greetings.
   */
  private static final int HEARINGS_UNTIL_BELIEVED = 3;

  private final Wire wire;
  private final ClusterClock clock;
  private final Consumer<HttpResponse<?>> learner;
  private final Map<URI, Greeting> byNode = new ConcurrentHashMap<>();

  /** The addresses at which a node was heard since the last greeting. */
  private final Set<URI> heard = ConcurrentHashMap.newKeySet();

  private record Greeting(
      CompletableFuture<Outcome> outcome,
      long clockSettingMillis,
      long sentAtNanos,
      int hearings) {}

  enum Outcome {
    /** A node has refused it, or a proxy does not pass its path on. It is not sent again. */
    DONE,
    /** The answer may have been a passing error. */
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
            (unused, last) -> {
              if (last != null && !isSpent(last, setting)) {
                return last;
              }
              int hearings = (last == null ? 0 : last.hearings) + (heard.remove(node) ? 1 : 0);
              return new Greeting(
                  send(node, headers, timeout).thenApply(it -> read(it, hearings)),
                  setting,
                  System.nanoTime(),
                  hearings);
            })
        .outcome;
  }

  void heardNodeAt(URI node) {
    heard.add(node);
  }

  /** Whether the last greeting is so recent that none which no call waits for should follow. */
  boolean rests(URI node) {
    Greeting last = byNode.get(node);
    return last != null && System.nanoTime() - last.sentAtNanos < REST.toNanos();
  }

  private static boolean isSpent(Greeting last, long clockSettingMillis) {
    return last.outcome.isDone()
        && (last.outcome.isCompletedExceptionally()
            || last.outcome.join() != Outcome.DONE
            || Math.abs(clockSettingMillis - last.clockSettingMillis) > CLOCK_STEP_MILLIS_MAX);
  }

  private CompletableFuture<HttpResponse<byte[]>> send(
      URI node, Map<String, String> headers, Duration timeout) {
    var request = HttpRequest.newBuilder(Wire.uriAt(node, "/.holdfast/greeting"));
    headers.forEach(request::header);
    return wire.send(request.header("Holdfast-Key-Time", "0").build(), timeout);
  }

  private Outcome read(HttpResponse<?> response, int hearings) {
    learner.accept(response);
    int status = response.statusCode();
    if (status != 412 && response.headers().firstValue("Holdfast-Time").isEmpty()) {
      boolean isKeptBack = status < 500 && status != 429 && hearings >= HEARINGS_UNTIL_BELIEVED;
      return isKeptBack ? Outcome.DONE : Outcome.UNCLEAR;
    }
    return switch (status) {
      case 412 -> Outcome.DONE;
      case 401, 404 -> Outcome.STRIPPED;
      default -> Outcome.UNCLEAR;
    };
  }
}
