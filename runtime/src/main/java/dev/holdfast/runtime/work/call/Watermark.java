package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.queue.SystemEvent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * A1: up to what time a lane of calls has had the outcomes of its attempts. It learns that by
 * asking its dispatcher, whose reply follows those outcomes through the mailbox. For the object's
 * worker.
 */
final class Watermark {
  private final boolean awaitsTransit;
  private final Consumer<Wish> ask;
  private final ObjLongConsumer<List<UnfinishedAnswers.Attempt>> onLook;
  private long heardThroughMillis = Long.MIN_VALUE;
  private long askedAtMillis;
  private boolean isAsking;

  /**
   * A wish to have heard all up to a time.
   *
   * @param agoMillis how long before the wish that time was
   * @param isRepeat whether that has been heard already, and only another look is wanted
   */
  record Wish(boolean awaitsTransit, long agoMillis, boolean isRepeat, Reply reply) {}

  interface Reply {
    /** Makes the event to post, given how long before the wish all else has been heard. */
    Event of(long unheardMillis, List<UnfinishedAnswers.Attempt> unfinished);
  }

  /** If it {@code awaitsTransit}, an answer counts from when it was written, not when it came. */
  Watermark(
      boolean awaitsTransit,
      Consumer<Wish> ask,
      ObjLongConsumer<List<UnfinishedAnswers.Attempt>> onLook) {
    this.onLook = onLook;
    this.awaitsTransit = awaitsTransit;
    this.ask = ask;
  }

  /** After the clock has been set back, an old reply must not cover timers that are not yet due. */
  void observe(long nowMillis) {
    heardThroughMillis = Math.min(heardThroughMillis, nowMillis);
    askedAtMillis = Math.min(askedAtMillis, nowMillis);
  }

  /** Returns whether it has reached a time that has passed, and sets out to if it has not. */
  boolean covers(long millis, long nowMillis) {
    if (millis > heardThroughMillis) {
      askFor(millis, nowMillis);
    }
    return millis <= heardThroughMillis;
  }

  /** Has a reply posted, unless one is on its way. */
  void askFor(long millis, long nowMillis) {
    if (!isAsking) {
      isAsking = true;
      askedAtMillis = nowMillis;
      long agoMillis = Math.max(0, nowMillis - millis);
      ask.accept(new Wish(awaitsTransit, agoMillis, millis <= heardThroughMillis, this::reply));
    }
  }

  private SystemEvent reply(long unheardMillis, List<UnfinishedAnswers.Attempt> unfinished) {
    return _ -> {
      isAsking = false;
      heardThroughMillis = askedAtMillis - unheardMillis;
      onLook.accept(unfinished, askedAtMillis);
    };
  }
}
