package dev.holdfast.server.http;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.serving.request.LateRepeats;
import dev.holdfast.server.loop.Courier;
import dev.holdfast.server.loop.Loop;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The public port's service, for one HTTP thread. It matches requests to the application's routes
 * there, and carries those for objects to the node's loop and their responses back, in batches.
 */
public final class Gateway implements Service {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString STATUS = AsciiString.cached("holdfast-status");
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final AsciiString TRACESTATE = AsciiString.cached("tracestate");
  private static final HttpAnswer SERVER_OPTIONS =
      HttpAnswer.options(List.of("DELETE", "GET", "PATCH", "POST", "PUT"));

  /**
   * A client that closes sooner has not given up. It sends without waiting, or has closed only its
   * half of the connection, which looks the same from here.
   */
  private static final long GIVING_UP_NANOS_MIN = Duration.ofMillis(250).toNanos();

  /** Its request gets as long as any other to run. It does not wait longer for a deferred reply. */
  private static final long PATIENCE_NANOS = Limits.DEFAULTS.deadlineNanos();

  private final Loop httpLoop;
  private final Loop nodeLoop;
  private final AppDefinition application;
  private final @Nullable Authentication authentication;
  private final Doorstep doorstep;
  private final Atlas atlas;
  private final BiConsumer<Exchange, Routed.Upgrade> watchers;
  private final Courier<Trip> outward;
  private final Courier<Trip> homeward;
  private final TripBudget budget;
  private int trips;

  /**
   * @param node takes a request on {@code nodeLoop}, and answers it there, once. It returns what to
   *     run there if the client gives up.
   * @param watchers answers or upgrades a request for a WebSocket
   * @param tripBytesMax for the requests that are with the node, and half as much for their answers
   */
  public Gateway(
      Loop httpLoop,
      Loop nodeLoop,
      AppDefinition application,
      Doorstep doorstep,
      SideDoor sideDoor,
      Atlas atlas,
      BiFunction<ObjectRequest, Consumer<Response>, Runnable> node,
      BiConsumer<Exchange, Routed.Upgrade> watchers,
      long tripBytesMax) {
    this.httpLoop = httpLoop;
    this.nodeLoop = nodeLoop;
    budget = new TripBudget(tripBytesMax);
    this.application = application;
    authentication =
        application
            .callerCheck()
            .map(keeper -> new Authentication(httpLoop, keeper, sideDoor, this::dispatch))
            .orElse(null);
    this.doorstep = doorstep;
    this.atlas = atlas;
    this.watchers = watchers;
    outward =
        new Courier<>(
            httpLoop,
            nodeLoop,
            trip -> {
              nodeLoop.flushAgainIfFlushing(); // Writing an answer lets a pipelined request in.
              trip.cancel = node.apply(trip.request, trip);
            });
    homeward = new Courier<>(nodeLoop, httpLoop, Trip::end);
  }

  @Override
  public void serve(Exchange exchange) {
    exchange.signAs(doorstep.signerFor(exchange.head()));
    Routed routed =
        application
            .router()
            .route(
                exchange.method(), exchange.target(), exchange.body(), keyOf(exchange), exchange);
    boolean isAuthenticated = authentication != null && !(routed instanceof Routed.Asset);
    if (isAuthenticated && doorstep.origins().mayBeForgedUnseen(exchange.head().headers())) {
      exchange.answerOwnOriginOnly();
    }
    Response refusal = doorstep.refusalOf(exchange.head(), isAuthenticated);
    if (Problems.KEY_EXPIRED.equals(refusal)
        && routed instanceof Routed.ToObject(ObjectRequest change)
        && !change.readOnly()
        && change.idempotencyKey() != null
        && KeyTime.mayBeKept(exchange.head().headers())) {
      routed = new Routed.ToObject(LateRepeats.mark(change));
      refusal = null;
    }
    if (refusal != null) {
      exchange.respond(refusal);
    } else if (asksAboutServer(exchange)) {
      exchange.respond(SERVER_OPTIONS);
    } else if (authentication == null) {
      dispatch(exchange, routed);
    } else {
      authentication.add(exchange, routed);
    }
  }

  /** How many of its requests are with the node. Call it on its thread. */
  public int requestsInHand() {
    return trips;
  }

  private void dispatch(Exchange exchange, Routed routed) {
    switch (routed) {
      case Routed.ToObject(ObjectRequest request) ->
          submit(exchange, traced(exchange, KeyTime.dated(request, exchange.head().headers())));
      case Routed.Upgrade upgrade -> watchers.accept(exchange, upgrade);
      case Routed.Asset(String type, byte[] content) ->
          exchange.respond(HttpAnswer.success(200, type, content));
      case Routed.ToAtlas _ -> exchange.respond(atlas.page());
      case Routed.WrongMethod(var allowed) ->
          exchange.respond(
              isOptions(exchange) ? HttpAnswer.options(allowed) : HttpAnswer.wrongMethod(allowed));
      case Routed.Refused(Response problem) -> exchange.respond(problem);
    }
  }

  /** This is HAProxy's default health check, which has no credentials. */
  private static boolean asksAboutServer(Exchange exchange) {
    return isOptions(exchange) && (exchange.target().equals("/") || exchange.target().equals("*"));
  }

  private static boolean isOptions(Exchange exchange) {
    return exchange.method().equals("OPTIONS");
  }

  /** Several headers are joined into a key that the router refuses, since none is the right one. */
  private static @Nullable String keyOf(Exchange exchange) {
    List<String> keys = exchange.head().headers().getAll(IDEMPOTENCY_KEY);
    return keys.isEmpty() ? null : keys.size() == 1 ? keys.getFirst() : String.join("\n", keys);
  }

  private static ObjectRequest traced(Exchange exchange, ObjectRequest request) {
    String parent = exchange.header(TRACEPARENT);
    return parent == null
        ? request
        : request.withTrace(Trace.parse(parent, exchange.header(TRACESTATE)));
  }

  private void submit(Exchange exchange, ObjectRequest request) {
    if (budget.takeRequest(request)) {
      trips++;
      var trip = new Trip(exchange, request);
      exchange.whenClientCloses(trip::onClientClosed);
      outward.send(trip);
    } else {
      exchange.respond(Problems.OVERLOADED);
    }
  }

  /** A request's way to the node's loop and back. */
  private final class Trip implements Consumer<Response> {
    private final Exchange exchange;
    private final ObjectRequest request;
    private final long beganAtNanos = System.nanoTime();
    private @Nullable Future<?> patience;
    private Runnable cancel = () -> {};
    private Response response = Problems.UNAVAILABLE;

    Trip(Exchange exchange, ObjectRequest request) {
      this.exchange = exchange;
      this.request = request;
    }

    @Override
    public void accept(Response given) {
      response = budget.takeResponse(given) ? given : Problems.UNAVAILABLE;
      homeward.send(this);
    }

    void onClientClosed() {
      if (System.nanoTime() - beganAtNanos >= GIVING_UP_NANOS_MIN) {
        giveUp();
      } else {
        patience =
            httpLoop.eventLoop().schedule(this::giveUp, PATIENCE_NANOS, TimeUnit.NANOSECONDS);
      }
    }

    private void giveUp() {
      nodeLoop.execute(() -> cancel.run());
    }

    void end() {
      trips--;
      if (patience != null) {
        patience.cancel(false);
      }
      budget.giveBack(request, response);
      HttpAnswer answer = HttpAnswer.fromOwner(response);
      boolean isAScriptsChange =
          answer.isRedirect()
              && !exchange.method().equals("GET")
              && exchange.header(STATUS) != null;
      exchange.respond(isAScriptsChange ? answer.visibleToScripts() : answer);
    }
  }
}
