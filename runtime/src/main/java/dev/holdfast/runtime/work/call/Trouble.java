package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * What the schedule keeps of a call that has failed.
 *
 * @param thrown how often the answer's handler has thrown
 * @param unusable how many answers had an {@link UnusableBody}
 * @param expectedBytes if the last answer found no room, how much to set aside for the next
 * @param answer is kept while it is parked, and not asked for again, because by the time of a retry
 *     the service may have forgotten the call's idempotency key. It is kept as well if the call has
 *     a deadline, after which it could not be asked for.
 * @param mayHaveRun whether the service may have acted on any attempt that failed
 * @param notBeforeMillis the wall-clock time that the last refusal's {@link RetryAfter} named, or
 *     0. For a call that an operator has ended, it is the time of that order.
 */
public record Trouble(
    int thrown,
    int unusable,
    int expectedBytes,
    String lastFailure,
    byte[] answer,
    boolean mayHaveRun,
    long notBeforeMillis) {
  public static final Trouble NONE = new Trouble(0, 0, 0, "", new byte[0], false, 0);

  private static final int FAILURE_LENGTH_MAX = 300;

  static Trouble of(Schedule.@Nullable Entry entry) {
    if (entry == null) {
      return NONE;
    }
    var in = new Decoder(entry.detail());
    return new Trouble(
        in.count(),
        in.count(),
        in.count(),
        in.text(),
        in.bytes(),
        !in.hasMore() || in.flag(),
        in.hasMore() ? in.number() : 0);
  }

  public static Trouble parked(byte[] answer) {
    return new Trouble(0, 0, 0, "", answer, true, 0);
  }

  public Trouble after(String failure, int newExpectedBytes) {
    String brief = failure.substring(0, Math.min(failure.length(), FAILURE_LENGTH_MAX));
    return new Trouble(thrown, unusable, newExpectedBytes, brief, answer, mayHaveRun, 0);
  }

  Trouble afterAttempt(boolean mayHaveActed, long newNotBeforeMillis) {
    return new Trouble(
        thrown,
        unusable,
        expectedBytes,
        lastFailure,
        answer,
        mayHaveRun || mayHaveActed,
        newNotBeforeMillis);
  }

  /** Returns it with a wait that is within its bound, even if the clock has been set back. */
  Trouble asOf(long nowMillis) {
    return afterAttempt(false, Math.min(notBeforeMillis, nowMillis + RetryAfter.MILLIS_MAX));
  }

  Trouble afterUnhandledAnswer(int moreThrown, int moreUnusable) {
    String failure = "the answer could not be read or handled";
    return new Trouble(thrown + moreThrown, unusable + moreUnusable, 0, failure, answer, true, 0);
  }

  Trouble keeping(byte[] unhandled) {
    return new Trouble(
        thrown, unusable, expectedBytes, lastFailure, unhandled, mayHaveRun, notBeforeMillis);
  }

  public byte[] encode() {
    Encoder out = new Encoder(64 + answer.length).number(thrown).number(unusable);
    out.number(expectedBytes).text(lastFailure).bytes(answer);
    // A row without these claims nothing, which is also all that an outage's failures can say.
    if (!mayHaveRun || notBeforeMillis != 0) {
      out.flag(mayHaveRun).number(notBeforeMillis);
    }
    return out.toBytes();
  }
}
