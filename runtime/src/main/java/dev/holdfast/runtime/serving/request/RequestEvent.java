package dev.holdfast.runtime.serving.request;

import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.app.BadRequest;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Output;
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
import dev.holdfast.runtime.serving.reply.Interim;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A client's request, at its object's owner.
 *
 * @param shortOfDisk while so, it may read, or get the answer that its key stands for, but not
 *     write. Each run asks anew, as a request may save any number of copies before it succeeds.
 */
public record RequestEvent(
    ObjectRequest request,
    Router router,
    RequestKeys keys,
    RuntimeMetrics metrics,
    BooleanSupplier shortOfDisk,
    Sender done)
    implements InvocationEvent {

  private static final int REPLY_BYTES_MAX = Network.FRAME_BYTES_MAX / 2;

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
    if (!request.readOnly() && (shortOfDisk.getAsBoolean() || turn.instance().isBacklogged())) {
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
    return request.mayHaveDuplicates() || request.readOnly();
  }

  @Override
  public void park(Turn turn, String reason) {
    turn.emit(() -> done.accept(new Outcome.Answered(Problems.STOPPED)));
  }

  @Override
  public boolean isUrgent() {
    return request.isProbe();
  }

  @Override
  public boolean isRead() {
    return request.readOnly();
  }

  @Override
  public int weightBytes() {
    return request.weightBytes();
  }

  /** Answers a request whose key is known, or may have been. Returns whether it is such a one. */
  private boolean replay(Turn turn) {
    String key = request.idempotencyKey();
    if (key == null) {
      return false;
    }
    Response kept = keys.find(turn, request, key);
    if (kept != null) {
      turn.emit(() -> metrics.count(RuntimeMetrics.Count.REPLAYED_REQUESTS));
    }
    Response response = kept != null ? kept : keys.admit(key);
    if (response != null) {
      turn.emit(new Answer(response, done));
    }
    return response != null;
  }

  private Response handle(Turn turn) {
    Object object = turn.instance().object();
    if (request.readOnly()) {
      turn.state().banWrites("the handler of a GET");
    }
    if (request.isProbe()) {
      return answerProbe(turn);
    }
    try {
      return turn.application().router().invoke(object, request);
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
    String key = request.idempotencyKey();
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
  private boolean keep(Turn turn, String key, Response response) {
    if (turn.state().hasWrites()) {
      keys.remember(turn, request, key, response);
      return true;
    }
    return !request.mayHaveDuplicates() || keys.tryToRememberRefusal(turn, request, key, response);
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
