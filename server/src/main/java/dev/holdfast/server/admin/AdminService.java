package dev.holdfast.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.host.release.Versions;
import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.backup.NotNowException;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.HttpAnswer;
import dev.holdfast.server.http.Service;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes of the admin port. It is open from the start, long before the node is ready. */
public final class AdminService implements Service {
  /** The detail of the answer to any order until the node takes clients. */
  public static final String STARTING = "The node is starting or stopping.";

  private static final Logger log = LoggerFactory.getLogger(AdminService.class);
  private static final int TIMEOUT_SECONDS = 10;

  /** A task goes on after its client has hung up, so the bound on connections does not cover it. */
  private static final int TASKS_PER_ROUTE_MAX = 64;

  private static final String NAME = "/([^/]*)";
  private static final String SHARD = "/shards/([0-9]{1,5})";
  private static final Response READY = Inspector.ok(Map.of("ready", true));
  private static final Response NOT_READY = Problems.of(503, "unavailable", STARTING);
  private static final Response CUT_OFF =
      Problems.of(503, "unavailable", "The node is cut off from most of its peers.");
  private static final Response PRESSED =
      Problems.of(503, "unavailable", "The node has lately shed load or stalled. Prefer others.");
  private static final Response NO_ANSWER =
      Problems.of(503, "unavailable", "The node or the coordinator did not answer in time.");

  private final Loop loop;
  private final Supplier<@Nullable Handlers> handlers;
  private final List<Route> routes = new ArrayList<>();

  /** Where a started node takes questions and orders. */
  public record Handlers(
      Inspector inspector,
      Orders orders,
      Schemas schemas,
      Exports exports,
      Imports imports,
      Deploys deploys) {}

  /** Whether clients should come to the node. */
  public enum Readiness {
    READY,
    STARTING_OR_STOPPING,
    CUT_OFF
  }

  private record Route(String method, Pattern path, BiConsumer<Exchange, MatchResult> handler) {}

  /** The variable parts of a request. */
  private record Asked(MatchResult path, String target, byte[] body) {
    Optional<String> parameter(String name) {
      return new QueryStringDecoder(target)
          .parameters().getOrDefault(name, List.of()).stream().findFirst();
    }

    String name(int group) {
      return path.group(group);
    }

    int number(int group) {
      return Integer.parseInt(path.group(group));
    }

    String text() {
      return new String(body, UTF_8).strip();
    }
  }

  /** Completes with a whole response, with a value to be sent as JSON, or with null for "done". */
  private interface Task {
    CompletableFuture<?> begin(Handlers handlers, Asked asked);
  }

  /**
   * @param loop the admin port's own thread
   * @param handlers gives null until the node has started
   */
  public AdminService(
      Loop loop,
      Metrics metrics,
      Supplier<Readiness> readiness,
      Supplier<@Nullable Handlers> handlers) {
    this.loop = loop;
    this.handlers = handlers;
    always("/health/ready", () -> HttpAnswer.of(health(readiness.get(), false)));
    always("/metrics", () -> new HttpAnswer(200, Metrics.CONTENT_TYPE, metrics.scrape()));
    Console.files().forEach((path, file) -> always(Pattern.quote(path), () -> file));

    route(
        "GET",
        "/health/spare",
        (at, _) -> at.inspector.isPressed().thenApply(pressed -> health(readiness.get(), pressed)));
    route("GET", "/cluster", (at, _) -> at.inspector.cluster());
    route("GET", "/releases", (at, _) -> at.inspector.rollout());
    route("GET", "/format", (at, _) -> CompletableFuture.completedFuture(at.inspector.format()));
    route("POST", "/finish-upgrade", (at, _) -> at.orders.finishUpgrade());
    route("GET", "/nodes", (at, _) -> at.inspector.nodes());
    route("GET", "/objects" + NAME + NAME, (at, it) -> at.inspector.object(it.name(1), it.name(2)));
    route(
        "GET",
        "/objects" + NAME + NAME + "/state",
        (at, it) -> at.inspector.state(it.name(1), it.name(2), it::parameter));
    route("GET", SHARD, (at, it) -> at.inspector.shard(it.number(1)));
    route("GET", "/activity", (at, _) -> at.inspector.activity());
    route("GET", "/parked", (at, _) -> at.inspector.parked());
    objectOrder("POST", "/parked" + NAME + NAME + "/retry", OwnerOrders.Order.RESUME);
    ownerOrder("/parked" + NAME + NAME + "/drop", OwnerOrders.Order.DROP_EVENT);
    objectOrder("PUT", "/objects" + NAME + NAME + "/suspended", OwnerOrders.Order.SUSPEND);
    objectOrder("DELETE", "/objects" + NAME + NAME + "/suspended", OwnerOrders.Order.RESUME);

    route("GET", "/calls", (at, _) -> at.inspector.calls());
    ownerOrder("/calls" + NAME + NAME + "/retry", OwnerOrders.Order.RETRY_CALL);
    ownerOrder("/calls" + NAME + NAME + "/end", OwnerOrders.Order.END_CALL);

    String node = "/nodes" + NAME;
    route("PUT", node + "/drain", (at, it) -> at.orders.drain(it.name(1)));
    route("DELETE", node + "/drain", (at, it) -> at.orders.undrain(it.name(1)));
    route("PUT", node + "/lost", (at, it) -> at.orders.declareLost(it.name(1), it.text()));
    route("GET", "/losses", (at, _) -> at.orders.losses());
    route("POST", "/accept-loss", (at, it) -> at.orders.acceptLoss(it.text()));

    route(
        "PUT",
        "/objects" + NAME + NAME + "/expected/([0-9]{1,7})/minutes/([0-9]{1,5})",
        (at, it) -> at.inspector.expect(it.name(1), it.name(2), it.number(3), it.number(4)));

    route("GET", "/continuous-backup", (at, _) -> at.inspector.backup());
    route("GET", "/schemas", (at, _) -> at.schemas.export());
    route("GET", "/declarations", (at, _) -> at.deploys.declarations());
    route("GET", "/fixtures", (at, _) -> at.deploys.fixtures());
    route(
        "PUT",
        "/jars/([0-9a-f]{64})/at/([0-9]{1,10})",
        (at, it) -> at.deploys.upload(it.name(1), Long.parseLong(it.name(2)), it.body));
    route("GET", "/deployment", (at, _) -> at.deploys.survey());
    route("POST", "/deployment", (at, it) -> at.deploys.deploy(Json.read(it.body, Jar.class)));
    route("POST", "/deployment/rollback", (at, _) -> at.deploys.rollBack());

    String backup = "/backups" + NAME;
    route("PUT", backup, AdminService::beginBackup);
    route("POST", backup + "/pin", (at, it) -> at.exports.pin(it.name(1)));
    route("POST", backup + "/confirm", (at, it) -> at.exports.confirm(it.name(1)));
    route("POST", backup + SHARD, AdminService::readShard);
    route("DELETE", backup, (at, it) -> at.exports.end(it.name(1)));

    String restore = "/restore" + NAME + SHARD + "/after/([0-9]{1,9})";
    route("GET", "/restore", (at, _) -> at.imports.standing());
    route(
        "POST",
        restore,
        (at, it) -> at.imports.load(it.name(1), it.number(2), it.number(3), it.body));
    route(
        "POST",
        restore + "/open/([0-9]{1,15})",
        (at, it) ->
            at.imports.open(it.name(1), it.number(2), it.number(3), Long.parseLong(it.name(4))));
  }

  @Override
  public void serve(Exchange exchange) {
    String path = exchange.path();
    String method = HealthProbe.matches(exchange) ? "GET" : exchange.method();
    var methods = new ArrayList<String>();
    for (Route route : routes) {
      Matcher match = route.path().matcher(path);
      if (!match.matches()) {
        continue;
      }
      if (route.method().equals(method)) {
        route.handler().accept(exchange, match);
        return;
      }
      methods.add(route.method());
    }
    exchange.respond(
        methods.isEmpty() ? HttpAnswer.of(Problems.NO_ROUTE) : HttpAnswer.wrongMethod(methods));
  }

  /**
   * The body is the newest format that the command knows. An earlier one would mislabel the rows.
   */
  private static CompletableFuture<?> beginBackup(Handlers handlers, Asked asked) {
    int format = handlers.inspector.format();
    return asked.text().matches("[0-9]{1,6}")
            && new Versions(format, Manifest.FORMAT).contains(Integer.parseInt(asked.text()))
        ? handlers.exports.hold(asked.name(1))
        : CompletableFuture.completedFuture(
            Problems.badRequest(
                "This node gives backups of format %d, and the command is of another build. Run it from the nodes' build."
                    .formatted(format)));
  }

  private static CompletableFuture<Exports.Part> readShard(Handlers handlers, Asked asked) {
    Optional<String> type = asked.parameter("type");
    return handlers
        .exports
        .read(asked.name(1), asked.number(2), asked.body)
        .thenApply(part -> type.map(it -> TypeFilter.keep(it, part)).orElse(part));
  }

  private static Response health(Readiness readiness, boolean pressed) {
    return switch (readiness) {
      case READY -> pressed ? PRESSED : READY;
      case STARTING_OR_STOPPING -> NOT_READY;
      case CUT_OFF -> CUT_OFF;
    };
  }

  private void always(String path, Supplier<HttpAnswer> answer) {
    routes.add(new Route("GET", Pattern.compile(path), (it, _) -> it.respond(answer.get())));
  }

  private void route(String method, String path, Task task) {
    var room = new Semaphore(TASKS_PER_ROUTE_MAX);
    routes.add(new Route(method, Pattern.compile(path), (it, match) -> run(it, match, task, room)));
  }

  /** The path names an object. */
  private void objectOrder(String method, String path, OwnerOrders.Order order) {
    route(method, path, (at, it) -> at.inspector.orderOwner(order, it.name(1), it.name(2)));
  }

  /** The path names an object, and the body one of its calls or events. */
  private void ownerOrder(String path, OwnerOrders.Order order) {
    route(
        "POST",
        path,
        (at, it) -> at.inspector.orderOwner(order, it.name(1), it.name(2), it.text()));
  }

  private void run(Exchange exchange, MatchResult path, Task task, Semaphore room) {
    Handlers started = handlers.get();
    if (started == null) {
      exchange.respond(NOT_READY);
      return;
    }
    if (!room.tryAcquire()) {
      exchange.respond(Problems.OVERLOADED);
      return;
    }
    CompletableFuture.completedFuture(new Asked(path, exchange.target(), exchange.body()))
        .thenCompose(asked -> task.begin(started, asked))
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenApplyAsync(AdminService::answerOf, loop)
        .exceptionally(failure -> HttpAnswer.of(problemOf(exchange, failure)))
        .whenComplete((_, _) -> room.release())
        .thenAcceptAsync(exchange::respond, loop);
  }

  private static HttpAnswer answerOf(@Nullable Object result) {
    return switch (result) {
      case null -> HttpAnswer.of(Orders.DONE);
      case Response response -> HttpAnswer.of(response);
      case Exports.Part part -> new HttpAnswer(200, "application/octet-stream", part.encode());
      default -> HttpAnswer.of(Inspector.ok(result));
    };
  }

  private static Response problemOf(Exchange exchange, Throwable failure) {
    return switch (failure.getCause()) {
      case NotNowException refusal -> Problems.of(503, "unavailable", refusal.why());
      case MalformedException bad ->
          Problems.badRequest("The body is malformed: " + bad.getMessage());
      case IllegalArgumentException bad -> Problems.badRequest(String.valueOf(bad.getMessage()));
      case null, default -> {
        log.warn("Could not answer {}", exchange.path(), failure);
        yield NO_ANSWER;
      }
    };
  }
}
