package dev.holdfast.runtime.call;

import dev.holdfast.runtime.queue.Chore;
import dev.holdfast.runtime.turn.Event;
import java.util.function.Consumer;

/**
 * A1: up to what time a lane of calls has had the outcomes of its attempts. It learns that by
 * asking its dispatcher, whose reply follows those outcomes through the mailbox. For the object's
 * worker.
 */
final class Watermark {
  private final Consumer<Event> ask;
  private long heardThroughMillis = Long.MIN_VALUE;
  private long askedAtMillis;
  private boolean isAsking;

  /** {@code ask} has the given event posted, after all outcomes that have come by then. */
  Watermark(Consumer<Event> ask) {
    this.ask = ask;
  }

  /** After the clock has been set back, an old reply must not cover timers that are not yet due. */
  void observe(long nowMillis) {
    heardThroughMillis = Math.min(heardThroughMillis, nowMillis);
    askedAtMillis = Math.min(askedAtMillis, nowMillis);
  }

  /** Returns whether it has reached a time that has passed, and sets out to if it has not. */
  boolean covers(long millis, long nowMillis) {
    if (millis > heardThroughMillis && !isAsking) {
      isAsking = true;
      askedAtMillis = nowMillis;
      ask.accept((Chore) _ -> onReply());
    }
    return millis <= heardThroughMillis;
  }

  private void onReply() {
    isAsking = false;
    heardThroughMillis = askedAtMillis;
  }
}
