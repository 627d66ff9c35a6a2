package dev.holdfast.server.call;

import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Charsets;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.CallTransport.Filed;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.runtime.port.CallTransport.Oversized;
import dev.holdfast.runtime.port.CallTransport.Unproven;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One attempt in a pool, and as much of its response as has come. It ends exactly once. */
final class Call {
  static final int HEADER_BYTES_MAX = 32 << 10;

  private static final Predicate<String> JSON_TYPE =
      Pattern.compile("(?i)[^/;]+/([^;]*\\+)?json\\s*(;.*)?").asMatchPredicate();

  private final Attempt attempt;
  private final Supplier<CredentialFiles.Reading> credentials;
  private final Consumer<Outcome> done;
  private final Consumer<Call> onEnd;
  private final Spill spill;
  private final ResponseBody body;
  private Headers secrets = Headers.NONE;
  private @Nullable Runnable abort;
  private long timedFromNanos = System.nanoTime();
  private @Nullable CallConnection connection;
  private @Nullable InetAddress address;
  private @Nullable InetAddress avoided;
  private int status;
  private Headers headers = Headers.NONE;
  private @Nullable String codings;
  private @Nullable String contentType;
  private boolean responseBegun;
  private boolean foundNoRoom;
  private long missingBytes;
  private @Nullable Outcome outcome;

  Call(
      Attempt attempt,
      Supplier<CredentialFiles.Reading> credentials,
      Consumer<Outcome> done,
      Consumer<Call> onEnd) {
    this.attempt = attempt;
    this.credentials = credentials;
    this.done = done;
    this.onEnd = onEnd;
    spill = new Spill(attempt.room());
    body = new ResponseBody(spill);
  }

  Attempt attempt() {
    return attempt;
  }

  /** Returns the headers that its author and its destination add. */
  List<Headers.Field> moreHeaders() {
    return CallHeaders.toSend(attempt, secrets);
  }

  long sentAtNanos() {
    return timedFromNanos;
  }

  long nanosSinceSent() {
    return System.nanoTime() - timedFromNanos;
  }

  long deadlineNanos() {
    return timedFromNanos + attempt.destination().timeout().toNanos();
  }

  /**
   * With only what is left after a long wait for a connection, the service would do the work and
   * its answer be cut off, and behind a queue that would befall every call.
   */
  void restartTimeout() {
    timedFromNanos = System.nanoTime();
  }

  /** Notes that a connection carries the call, and how to free that connection of it. */
  void sent(Runnable abort) {
    this.abort = abort;
  }

  void goesBy(CallConnection carrier) {
    connection = carrier;
    address = Dialer.addressOf(carrier);
  }

  /** Only once it has been sent. */
  CallConnection connection() {
    return Objects.requireNonNull(connection);
  }

  /** Null until a connection carries it. */
  @Nullable InetAddress address() {
    return address;
  }

  /**
   * Once it has ended: whether its status is one that the destination counts as an answer. That
   * this node had no room for the body is no failure of the service's.
   */
  boolean wasServed() {
    return (foundNoRoom || !(outcome instanceof Failed))
        && attempt.destination().answers().test(status);
  }

  /** Makes it a trial, in {@link Failover}'s sense. */
  void avoids(InetAddress failing) {
    avoided = failing;
  }

  Optional<InetAddress> avoided() {
    return Optional.ofNullable(avoided);
  }

  /** Whether the final status has come. Interim ones, such as 100 Continue, do not count. */
  boolean hasStatus() {
    return status >= 200;
  }

  void receiveStatus(int code) {
    if (code < 100 || code > 599 || code == 101) {
      fail("the response has the status " + code);
    } else {
      status = code;
      noteProgress();
    }
  }

  /** Notes bytes of a response, which may be too few to give its status. */
  void receiveBytes() {
    responseBegun = true;
    noteProgress();
  }

  /** A service that has sent a whole interim response, and no more, has not begun to answer. */
  void receiveInterimEnd() {
    responseBegun = false;
    noteProgress();
  }

  /**
   * Follows {@link #receiveStatus}. Nobody reads the headers of a typed answer, so none is copied.
   */
  void receiveHeaders(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> lines) {
    contentType = null; // Those of an interim response say nothing of the body.
    codings = null;
    for (var line : lines) {
      if (HttpHeaderNames.CONTENT_TYPE.contentEqualsIgnoreCase(line.getKey())) {
        contentType = joined(contentType, line.getValue());
      } else if (HttpHeaderNames.CONTENT_ENCODING.contentEqualsIgnoreCase(line.getKey())) {
        codings = joined(codings, line.getValue());
      }
    }
    if (attempt.head() != null || hasRefusal()) {
      headers = CallHeaders.received(lines);
    }
  }

  private static String joined(@Nullable String earlier, CharSequence line) {
    return earlier == null ? line.toString() : earlier + "," + line;
  }

  /** Follows {@link #receiveStatus}. Netty lets an HTTP/2 stream end with none of its body. */
  void receiveLength(long bytes) {
    boolean hasBody = !attempt.method().equals("HEAD") && status != 204 && status != 304;
    missingBytes = hasBody ? bytes : 0;
  }

  void receiveBody(ByteBuf part) {
    missingBytes -= part.readableBytes();
    // Once the call has ended, the room is the loop's again.
    if (outcome == null) {
      require(hasRefusal() ? body.addToRefusal(part) : spill.add(body, part));
    }
  }

  void receiveEnd() {
    finish(true);
  }

  /**
   * The response may have been cut off. Many services always end so, and therefore only a body that
   * does not show its own end is distrusted.
   */
  void receiveUnprovenEnd() {
    finish(false);
  }

  /** The service says that it has not taken the request up, and never will. */
  void turnAway(String reason) {
    fail(Failure.UNSENT, reason);
  }

  /** A6: decides, just before the request is written, whether it is. If not, the call ends. */
  boolean mayLeave() {
    CredentialFiles.Reading reading = credentials.get();
    String failure = reading.failure();
    secrets = reading.headers();
    if (failure != null) {
      fail(Failure.UNSENT, failure);
    } else if (!attempt.isWanted().getAsBoolean()) {
      withdraw("no connection came in time");
    }
    return outcome == null;
  }

  boolean hasEnded() {
    return outcome != null;
  }

  /** Ends a call that no connection has carried, for a reason that is not the service's. */
  void withdraw(String reason) {
    fail(Failure.WITHDRAWN, reason);
  }

  /** Ends a call that no connection has carried, so that it can wait with the runtime. */
  void recall() {
    fail(Failure.RECALLED, "there are too few connections");
  }

  /** The socket has been read since the deadline. */
  void timeOut() {
    fail(Failure.SILENT, "timed out waiting for the response");
  }

  /** Gives the call up, unless it has ended, so that nothing more of its response is read. */
  void fail(String reason) {
    boolean neverCarried = abort == null;
    fail(neverCarried ? Failure.UNSENT : Failure.BROKEN, reason);
  }

  void fail(Throwable cause) {
    fail(Objects.requireNonNullElseGet(cause.getMessage(), cause::toString));
  }

  /** Once it has ended: whether its status is one of success. */
  boolean succeeded() {
    return status / 100 == 2;
  }

  /** Once it has ended: whether it failed otherwise than by silence. */
  boolean wasCutOff() {
    return outcome instanceof Failed failed && failed.kind() != Failure.SILENT;
  }

  boolean wasAnswered() {
    return outcome instanceof Answered || outcome instanceof Filed;
  }

  /** Runs on the loop, once the call has ended. */
  void report() {
    done.accept(Objects.requireNonNull(outcome));
  }

  private void noteProgress() {
    attempt.room().setAnswering((responseBegun || hasStatus()) && !hasRefusal());
  }

  private boolean hasRefusal() {
    return hasStatus() && !attempt.destination().answers().test(status);
  }

  private void finish(boolean proven) {
    if (!hasStatus()) {
      fail("the response has no status");
      return;
    } else if (missingBytes > 0) {
      fail("the response ended short of its length");
      return;
    }
    require(spill.restore(body));
    if (codings != null && outcome == null && !hasRefusal()) {
      require(body.decode(codings));
      if (body.isEncoded()) {
        fail("the response's Content-Encoding is not sound gzip or deflate");
      }
    }
    // A caller that sees the headers gets the bytes that they describe.
    if (contentType != null && attempt.head() == null && outcome == null && !hasRefusal()) {
      require(body.recode(Charsets.declaredBy(contentType)));
    }
    boolean isUsable = proven || hasRefusal() || bodyProvesItsEnd();
    endWhole(isUsable ? new Answered(status, body.toBytes(), headers) : new Unproven(status));
  }

  private void endWhole(Outcome how) {
    spill.keep(how).ifPresentOrElse(this::end, () -> require(ResponseBody.Fit.NO_ROOM));
  }

  /** Other types, such as lines of JSON, may go on after a whole value. */
  private boolean bodyProvesItsEnd() {
    boolean isJson =
        attempt.head() == null || headers.first("content-type").filter(JSON_TYPE).isPresent();
    return isJson && body.showsItsEnd() && Json.isOneValue(body.toBytes());
  }

  private void require(ResponseBody.Fit fit) {
    switch (fit) {
      case FITS -> {}
      case OVERSIZED -> giveUp(new Oversized(status));
      case NO_ROOM -> {
        foundNoRoom = true;
        fail("there is no room for the response");
      }
    }
  }

  /**
   * Every failure passes here, where what has been heard overrules its cause. A refusal's status
   * shows that no answer came, and any other part of a response may have been an answer.
   */
  private void fail(Failure ifUnheard, String reason) {
    if (hasRefusal()) {
      giveUp(new Answered(status, body.toBytes(), headers));
    } else {
      giveUp(new Failed(responseBegun || hasStatus() ? Failure.BROKEN : ifUnheard, reason));
    }
  }

  private void giveUp(Outcome how) {
    if (end(how) && abort != null) {
      abort.run();
    }
  }

  private boolean end(Outcome how) {
    if (outcome != null) {
      return false;
    }
    outcome = how;
    body.clear();
    spill.discard();
    onEnd.accept(this);
    return true;
  }
}
