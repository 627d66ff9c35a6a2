package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.request.Submission;
import dev.holdfast.server.loop.Courier;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Pace;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.Iterator;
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
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final AsciiString TRACESTATE = AsciiString.cached("tracestate");

  /**
   * As in Nagle's algorithm, new requests wait for the answers to earlier ones, and are then read
   * together. They wait at most this long, which is the rhythm in which a busy object answers.
   */
  private static final long NAP_NANOS = Duration.ofMillis(1).toNanos() / 2;

  /** With fewer requests under way, a nap would gather too little to be worth its delay. */
  private static final int TRIPS_FOR_NAP = 4;

  private final Router router;
  private final @Nullable Authentication authentication;
  private final Atlas atlas;
  private final BiFunction<ObjectRequest, Consumer<Response>, Submission> node;
  private final BiConsumer<Exchange, Routed.ToFeed> watchers;
  private final Courier<Submission> outward;
  private final Courier<Submission> cancellations;
  private final Courier<Trip> homeward;
  private final TripBudget budget;
  private int trips;

  /**
   * @param node prepares a request on the HTTP thread. What it returns is started on {@code
   *     nodeLoop}, and answers there, once.
   * @param watchers answers or upgrades a request to watch a feed
   * @param tripBytesMax for the requests that are with the node, and half as much for their answers
   */
  public Gateway(
      Loop httpLoop,
      Loop nodeLoop,
      Blueprint application,
      Atlas atlas,
      BiFunction<ObjectRequest, Consumer<Response>, Submission> node,
      BiConsumer<Exchange, Routed.ToFeed> watchers,
      long tripBytesMax) {
    budget = new TripBudget(tripBytesMax);
    router = application.router();
    authentication =
        application
            .doorkeeper()
            .map(keeper -> new Authentication(httpLoop, keeper, this::dispatch))
            .orElse(null);
    this.atlas = atlas;
    this.node = node;
    this.watchers = watchers;
    outward = new Courier<>(httpLoop, nodeLoop, Submission::start);
    cancellations = new Courier<>(httpLoop, nodeLoop, Submission::cancel);
    homeward = new Courier<>(nodeLoop, httpLoop, Trip::end);
    httpLoop.napUntilPost(new Pace(NAP_NANOS), () -> trips >= TRIPS_FOR_NAP);
  }

  @Override
  public void serve(Exchange exchange) {
    Routed routed =
        router.route(exchange.method(), exchange.target(), exchange.body(), keyOf(exchange));
    if (authentication == null) {
      dispatch(exchange, routed);
    } else {
      authentication.add(exchange, routed);
    }
  }

  private void dispatch(Exchange exchange, Routed routed) {
    switch (routed) {
      case Routed.ToObject(ObjectRequest request) -> submit(exchange, traced(exchange, request));
      case Routed.ToFeed feed -> watchers.accept(exchange, feed);
      case Routed.Asset(String type, byte[] content) ->
          exchange.respond(new Answer(200, type, content));
      case Routed.ToAtlas _ -> exchange.respond(atlas.page());
      case Routed.WrongMethod(var allowed) -> exchange.respond(Answer.wrongMethod(allowed));
      case Routed.Refused(Response problem) -> exchange.respond(problem);
    }
  }

  /** Several headers are joined into a key that the router refuses, since none is the right one. */
  private static @Nullable String keyOf(Exchange exchange) {
    Iterator<String> keys = exchange.head().headers().valueStringIterator(IDEMPOTENCY_KEY);
    String key = keys.hasNext() ? keys.next() : null;
    return keys.hasNext() ? key + "\n" + keys.next() : key;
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
      Submission submission = node.apply(request, new Trip(exchange, request));
      exchange.onClientGone(() -> cancellations.send(submission));
      outward.send(submission);
    } else {
      exchange.respond(Problems.overloaded(Refusal.NODE_FULL));
    }
  }

  /** A request's way to the node's loop and back. */
  private final class Trip implements Consumer<Response> {
    private final Exchange exchange;
    private final ObjectRequest request;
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

    void end() {
      trips--;
      budget.giveBack(request, response);
      exchange.respond(Answer.fromOwner(response));
    }
  }
}
