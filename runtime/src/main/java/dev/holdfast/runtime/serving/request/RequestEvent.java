package dev.holdfast.runtime.serving.request;

import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.app.BadRequest;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Parts;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.routing.InvocationEvent;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Sender;
import dev.holdfast.runtime.serving.feed.ObjectFeed;
import dev.holdfast.runtime.serving.feed.ReadSource;
import dev.holdfast.runtime.serving.reply.DeferredReplies;
import dev.holdfast.runtime.serving.reply.Interim;
import dev.holdfast.runtime.state.Key;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request, at its object's owner. */
public final class RequestEvent implements InvocationEvent {
  private static final int REPLY_BYTES_MAX = Network.FRAME_BYTES_MAX / 2;

  /** The loop digests no larger request. */
  private static final int PREPARED_BYTES_MAX = 4 << 10;

  private final ObjectRequest request;
  private final Router router;
  private final RequestKeys keys;
  private final RuntimeMetrics metrics;
  private final BooleanSupplier shortOfDisk;
  private final Sender done;
  private final boolean isRead;
  private final boolean isProbe;
  private final @Nullable KeyedRequest keyed;
  private Router.@Nullable Match match;

  /**
   * Makes the event of a request that has just arrived.
   *
   * @param shortOfDisk while so, it may read, or get the answer that its key stands for, but not
   *     write. Each run asks anew, as a request may save any number of copies before it succeeds.
   */
  public RequestEvent(
      ObjectRequest request,
      Router router,
      RequestKeys keys,
      RuntimeMetrics metrics,
      BooleanSupplier shortOfDisk,
      Sender done) {
    this.request = request;
    this.router = router;
    this.keys = keys;
    this.metrics = metrics;
    this.shortOfDisk = shortOfDisk;
    this.done = done;
    isRead = request.readOnly();
    isProbe = request.isProbe();
    String key = request.idempotencyKey();
    keyed = key == null ? null : new KeyedRequest(request, key);
  }

  @Override
  public Sender done() {
    return done;
  }

  @Override
  public void prepare() {
    if (!isProbe && request.weightBytes() <= PREPARED_BYTES_MAX) {
      match = router.match(request);
      if (keyed != null) {
        var _ = keys.rowOf(keyed);
        var _ = keyed.use();
        var _ = keyed.date();
      }
    }
  }

  @Override
  public void listParts(int depth, Parts parts) {
    if (depth == 0) {
      parts.add(request).add(done).add(keyed).add(match);
    } else if (depth == 1) {
      parts
          .add(request.body())
          .add(done.origin())
          .add(match == null ? request.target() : match.parts());
      if (keyed != null) {
        keyed.listParts(parts);
      }
    } else if (depth == 2 && keyed != null) {
      keyed.listFurtherParts(parts);
    }
  }

  @Override
  public @Nullable Key likelyRow() {
    return keyed == null ? null : keys.rowOf(keyed);
  }

  @Override
  public boolean isCancelled() {
    return done.hasGone();
  }

  @Override
  public void run(Turn turn) {
    turn.join(request.trace());
    if (replay(turn)) {
      return;
    }
    if (!isRead && (shortOfDisk.getAsBoolean() || turn.instance().isBacklogged())) {
      refuse(turn);
    } else {
      answer(turn, handle(turn));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    // If it was a replay that failed, a 500 must not take the place of the first answer.
    if (!replay(turn)) {
      answer(turn, Problems.HANDLER_FAILED);
    }
  }

  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    if (!replay(turn)) {
      answer(turn, Problems.NEEDS_ANOTHER_JAR);
    }
  }

  /** The query is left out of the name, because it may hold the caller's credentials. */
  @Override
  public Label label() {
    return new Label(
        router.routeOf(request),
        request.method() + " " + request.path(),
        31 * request.target().hashCode() + Arrays.hashCode(request.body()));
  }

  /** A read carries no mark when it is repeated. */
  @Override
  public boolean mayHaveRun() {
    return request.mayHaveDuplicates() || isRead;
  }

  @Override
  public void park(Turn turn, String reason) {
    turn.emit(() -> done.accept(new Outcome.Answered(Problems.STOPPED)));
  }

  @Override
  public boolean isUrgent() {
    return isProbe;
  }

  @Override
  public boolean isRead() {
    return isRead;
  }

  @Override
  public int weightBytes() {
    return request.weightBytes();
  }

  /** Answers a request whose key is known, or may have been. Returns whether it is such a one. */
  private boolean replay(Turn turn) {
    if (keyed == null) {
      return false;
    }
    Response kept = keys.find(turn, keyed);
    if (kept != null) {
      turn.emit(() -> metrics.count(RuntimeMetrics.Count.REPLAYED_REQUESTS));
    }
    Response response =
        kept != null ? kept : LateRepeats.has(request) ? Problems.KEY_EXPIRED : keys.admit(keyed);
    if (response != null) {
      turn.emit(new Answer(response, done));
    }
    return response != null;
  }

  private Response handle(Turn turn) {
    Object object = turn.instance().object();
    if (isRead) {
      turn.state().banWrites("the handler of a GET");
    }
    if (isProbe) {
      return answerProbe(turn);
    }
    try {
      return turn.application().router().invoke(object, request, match);
    } catch (BadRequest e) {
      turn.undo();
      return Problems.badRequest(e.detail());
    }
  }

  private Response answerProbe(Turn turn) {
    Instance instance = turn.instance();
    String read = ReadSource.feedOf(request);
    if (read != null && instance.declares(ReadSource.class, read)) {
      return instance.handler(ReadSource.class, read).answer(request, behindNanos(turn));
    }
    return instance.declares(ObjectFeed.class, request.target())
        ? instance.handler(ObjectFeed.class, request.target()).answer(request, behindNanos(turn))
        : ObjectFeed.NOTHING_TO_WATCH;
  }

  private static long behindNanos(Turn turn) {
    long millis = turn.wallMillis() + 1 - turn.eventSource().holdsBackFromMillis();
    return TimeUnit.MILLISECONDS.toNanos(Math.max(0, millis));
  }

  private void answer(Turn turn, Response response) {
    if (response.body().length > REPLY_BYTES_MAX) {
      throw new IllegalStateException("a reply may have at most " + REPLY_BYTES_MAX + " bytes");
    }
    KeyedRequest key = keyed;
    // While another attempt may be on its way, even a refusal or a failure is kept. Otherwise that
    // attempt could succeed after the client has been told that the request did not.
    // An answer that asks for another attempt settles nothing, and so is not kept.
    if (key == null
        || (response.retryable() && !Interim.is(response))
        || turn.state().callEngine(() -> keep(turn, key, response))) {
      turn.emit(new Answer(response, done));
    } else {
      turn.undo();
      refuse(turn);
    }
  }

  /** Returns false if the answer must be kept, and cannot be. */
  private boolean keep(Turn turn, KeyedRequest key, Response response) {
    if (turn.state().hasWrites()) {
      keys.remember(turn, key, response);
    } else if (!request.mayHaveDuplicates()) {
      return true;
    } else if (!keys.tryToRememberRefusal(turn, key, response)) {
      return false;
    }
    if (Interim.is(response)) {
      DeferredReplies.keepAsLongAs(response, turn, keys);
    }
    return true;
  }

  private void refuse(Turn turn) {
    turn.emit(() -> done.accept(new Outcome.Refused(Refusal.BACKLOGGED)));
  }

  private record Answer(Response response, Consumer<Outcome> done) implements Output {
    @Override
    public void release() {
      done.accept(new Outcome.Answered(response));
    }

    @Override
    public int weightBytes() {
      return 64 + response.sizeBytes();
    }
  }
}
