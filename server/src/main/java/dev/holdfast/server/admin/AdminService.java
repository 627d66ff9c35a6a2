package dev.holdfast.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.http.Answer;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.Service;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes of the admin port. It is open from the start, long before the node is ready. */
public final class AdminService implements Service {
  private static final Logger log = LoggerFactory.getLogger(AdminService.class);
  private static final int PATIENCE_SECONDS = 10;
  private static final String OBJECT = "/([^/]*)/([^/]*)";
  private static final String NODE = "/nodes/([^/]*)";
  private static final Response READY = Inspector.ok(Map.of("ready", true));
  private static final Response NOT_READY =
      Problems.of(503, "unavailable", "The node is starting or stopping.");
  private static final Response NO_ANSWER =
      Problems.of(503, "unavailable", "The node or the coordinator did not answer in time.");

  private final Loop loop;
  private final Supplier<@Nullable Desk> desk;
  private final List<Route> routes;

  /** Where a started node takes questions and orders. */
  public record Desk(Inspector inspector, Orders orders) {}

  private record Route(String method, Pattern path, BiConsumer<Exchange, MatchResult> handler) {
    Route(String method, String path, BiConsumer<Exchange, MatchResult> handler) {
      this(method, Pattern.compile(path), handler);
    }
  }

  /**
   * @param loop the admin port's own thread
   * @param desk gives null until the node has started
   */
  public AdminService(
      Loop loop, Metrics metrics, BooleanSupplier ready, Supplier<@Nullable Desk> desk) {
    this.loop = loop;
    this.desk = desk;
    routes =
        List.of(
            new Route(
                "GET",
                "/health/ready",
                (e, _) -> e.respond(ready.getAsBoolean() ? READY : NOT_READY)),
            new Route(
                "GET",
                "/metrics",
                (e, _) -> e.respond(new Answer(200, Metrics.CONTENT_TYPE, metrics.scrape()))),
            new Route("GET", "/cluster", (e, _) -> inspect(e, Inspector::cluster)),
            new Route(
                "GET",
                "/objects" + OBJECT,
                (e, path) -> inspect(e, it -> it.object(path.group(1), path.group(2)))),
            new Route("GET", "/parked", (e, _) -> inspect(e, Inspector::parked)),
            new Route(
                "POST",
                "/parked" + OBJECT + "/retry",
                (e, path) -> inspect(e, it -> it.retryParked(path.group(1), path.group(2)))),
            new Route("PUT", NODE + "/drain", (e, path) -> order(e, it -> it.drain(path.group(1)))),
            new Route(
                "DELETE", NODE + "/drain", (e, path) -> order(e, it -> it.undrain(path.group(1)))),
            new Route(
                "PUT",
                NODE + "/lost",
                (e, path) -> order(e, it -> it.declareLost(path.group(1), text(e)))),
            new Route("POST", "/accept-loss", (e, _) -> order(e, it -> it.acceptLoss(text(e)))));
  }

  @Override
  public void serve(Exchange exchange) {
    String path = exchange.target().split("\\?", -1)[0];
    var methods = new ArrayList<String>();
    for (Route route : routes) {
      Matcher match = route.path().matcher(path);
      if (!match.matches()) {
        continue;
      }
      if (route.method().equals(exchange.method())) {
        route.handler().accept(exchange, match);
        return;
      }
      methods.add(route.method());
    }
    exchange.respond(
        methods.isEmpty() ? Answer.of(Problems.NO_ROUTE) : Answer.wrongMethod(methods));
  }

  private void inspect(
      Exchange exchange, Function<Inspector, CompletableFuture<Response>> question) {
    answer(exchange, it -> question.apply(it.inspector()));
  }

  private void order(Exchange exchange, Function<Orders, CompletableFuture<Response>> order) {
    answer(exchange, it -> order.apply(it.orders()));
  }

  private static String text(Exchange exchange) {
    return new String(exchange.body(), UTF_8).strip();
  }

  private void answer(Exchange exchange, Function<Desk, CompletableFuture<Response>> question) {
    Desk started = desk.get();
    if (started == null) {
      exchange.respond(NOT_READY);
      return;
    }
    question
        .apply(started)
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionally(failure -> {
          log.warn("Could not answer {}", exchange.target(), failure);
          return NO_ANSWER;
        })
        .thenAcceptAsync(exchange::respond, loop);
  }
}
