package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.runtime.port.CallTransport.Oversized;
import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt in a pool, and as much of its response as has come. It ends exactly once. */
final class Call {
  static final int HEADER_BYTES_MAX = 32 << 10;

  private static final byte[] EMPTY = {};

  /** Stands for a body that may be only a beginning. It is not JSON, so only Void can be read. */
  private static final byte[] UNPROVEN = "cut_off_without_close_notify".getBytes(US_ASCII);

  /** The last bytes of an object, an array, a string, true, false and null. */
  private static final String JSON_ENDS = "}]\"el";

  private final Attempt attempt;
  private final Consumer<Outcome> done;
  private final long startedAtNanos = System.nanoTime();
  private final Consumer<Call> onEnd;
  private @Nullable Runnable abort;
  private volatile boolean awaitsConnection = true;
  private long timedFromNanos = startedAtNanos;
  private @Nullable InetAddress address;
  private int status;
  private byte[] body = EMPTY;
  private int bodyBytes;
  private int skippedBytes;
  private boolean foundNoRoom;
  private boolean triedTwice;
  private @Nullable Outcome outcome;

  Call(Attempt attempt, Consumer<Outcome> done, Consumer<Call> onEnd) {
    this.attempt = attempt;
    this.done = done;
    this.onEnd = onEnd;
  }

  /** Returns a second try at the same attempt. Only one of the two may be reported. */
  Call again() {
    var second = new Call(attempt, done, onEnd);
    triedTwice = true;
    second.triedTwice = true;
    return second;
  }

  boolean wasTriedTwice() {
    return triedTwice;
  }

  Attempt attempt() {
    return attempt;
  }

  long startedAtNanos() {
    return startedAtNanos;
  }

  long deadlineNanos() {
    return timedFromNanos + attempt.destination().timeout().toNanos();
  }

  /** For any thread. */
  boolean awaitsConnection() {
    return awaitsConnection;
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
    awaitsConnection = false;
  }

  void goesTo(InetAddress where) {
    address = where;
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

  /** Once it has ended: whether it has a status, but not such a one. */
  boolean wasRefused() {
    return !(outcome instanceof Failed) && !wasServed();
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
    }
  }

  void receiveBody(ByteBuf part) {
    if (outcome != null) {
      return; // The room is the loop's again.
    }
    int length = part.readableBytes();
    if (length > CallTransport.ANSWER_BYTES_MAX - bodyBytes - skippedBytes) {
      giveUp(new Oversized(status));
      return;
    }
    // An error page that found no room would pass for a dropped answer, which timers wait for.
    if (skippedBytes > 0
        || (bodyBytes + length > CallTransport.UNCHARGED_BYTES / 2
            && !attempt.destination().answers().test(status))) {
      skippedBytes += length;
      return;
    }
    if (body.length - bodyBytes < length) {
      int capacity =
          Math.clamp(2L * body.length, bodyBytes + length, CallTransport.ANSWER_BYTES_MAX);
      if (capacity > CallTransport.UNCHARGED_BYTES && !attempt.room().tryHold(capacity)) {
        foundNoRoom = true;
        fail("there is no room for the response");
        return;
      }
      body = Arrays.copyOf(body, capacity);
    }
    part.getBytes(part.readerIndex(), body, bodyBytes, length);
    bodyBytes += length;
  }

  void receiveEnd() {
    if (hasStatus()) {
      end(new Answered(status, bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes)));
    } else {
      fail("the response has no status");
    }
  }

  /**
   * The response may have been cut off. Many services always end so, and a part of most JSON cannot
   * be read, so only a body that does not show its own end is distrusted: none, or a bare number.
   */
  void receiveUnprovenEnd() {
    int last = bodyBytes - 1;
    while (last >= 0 && Character.isWhitespace(body[last])) {
      last--;
    }
    boolean endsInSpace = last < bodyBytes - 1;
    if (last >= 0 && (endsInSpace || JSON_ENDS.indexOf(body[last]) >= 0)) {
      receiveEnd();
    } else {
      end(new Answered(status, UNPROVEN));
    }
  }

  /** Gives the call up, unless it has ended, so that nothing more of its response is read. */
  void fail(String reason) {
    giveUp(new Failed(Failure.BROKEN, reason));
  }

  void fail(Throwable cause) {
    fail(Objects.requireNonNullElseGet(cause.getMessage(), cause::toString));
  }

  boolean wasAnswered() {
    return outcome instanceof Answered;
  }

  /** Runs on the loop, once the call has ended. */
  void report() {
    done.accept(Objects.requireNonNull(outcome));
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
    awaitsConnection = false;
    body = EMPTY;
    bodyBytes = 0;
    onEnd.accept(this);
    return true;
  }
}
