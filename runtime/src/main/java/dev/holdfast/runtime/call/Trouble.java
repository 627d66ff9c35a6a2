package dev.holdfast.runtime.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * What the schedule keeps of a call that has failed.
 *
 * @param thrown how often the answer's handler has thrown
 * @param oversized how many answers were too large to read
 * @param expectedBytes if the last answer found no room, how much to set aside for the next
 * @param answer is kept while it is parked, and not asked for again, because by the time of a retry
 *     the service may have forgotten the call's idempotency key
 */
record Trouble(int thrown, int oversized, int expectedBytes, String lastFailure, byte[] answer) {
  static final Trouble NONE = new Trouble(0, 0, 0, "", new byte[0]);

  private static final int FAILURE_LENGTH_MAX = 300;

  static Trouble of(Schedule.@Nullable Entry entry) {
    if (entry == null) {
      return NONE;
    }
    var in = new Decoder(entry.detail());
    return new Trouble(in.count(), in.count(), in.count(), in.text(), in.bytes());
  }

  static Trouble parked(byte[] answer) {
    return new Trouble(0, 0, 0, "", answer);
  }

  Trouble after(String failure, int newExpectedBytes) {
    String brief = failure.substring(0, Math.min(failure.length(), FAILURE_LENGTH_MAX));
    return new Trouble(thrown, oversized, newExpectedBytes, brief, answer);
  }

  Trouble afterUnhandledAnswer(int moreThrown, int moreOversized) {
    String failure = "the answer could not be read or handled";
    return new Trouble(thrown + moreThrown, oversized + moreOversized, 0, failure, answer);
  }

  byte[] encode() {
    Encoder out = new Encoder(64 + answer.length).number(thrown).number(oversized);
    return out.number(expectedBytes).text(lastFailure).bytes(answer).toBytes();
  }
}
