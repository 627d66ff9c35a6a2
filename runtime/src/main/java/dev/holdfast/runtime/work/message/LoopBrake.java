package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.object.turn.Growth;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.routing.Envelope;
import java.util.concurrent.TimeUnit;

/**
 * Bounds an object that makes several messages of each event that it handles, which refusing
 * requests would never slow. For the object's worker only.
 *
 * <p>While its backlog is full it rests for each message that it adds. It is only slowed, since
 * objects that are stopped could wait for each other for ever. The rest doubles as its own messages
 * pile up further, so their number all but levels off. But one whose loop of messages to itself has
 * grown by half the bound is suspended: no crowd or slow receiver causes that.
 */
final class LoopBrake {
  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Shorter rests are saved up, since each refusal costs its sender a back-off. */
  private static final long REST_NANOS_MIN = TimeUnit.MILLISECONDS.toNanos(100);

  /** A rest is then some 17 minutes for each message. */
  private static final int DOUBLINGS_MAX = 20;

  /** Less may be chance, as when receivers are drawn by lot, however small the bound is. */
  private static final int RUNAWAY_GROWTH_MIN = 16;

  private final Turn turn;
  private final QueueSet queueSet;
  private final ShardMessages shard;

  /** The first of the open messages to itself that are counted. Any before it were inherited. */
  private ItemNumber firstCounted = ItemNumber.NONE;

  private long restsUntilNanos;
  private long openToItself;

  /** At most how many of those came from a loop that sends several messages for one. */
  private long loopGrowth;

  LoopBrake(ObjectQueues queues, ShardMessages shard) {
    this.shard = shard;
    turn = queues.turn();
    queueSet = queues.queueSet();
    restsUntilNanos = shard.nanos();
  }

  boolean isResting() {
    return isFull() && restsUntilNanos - shard.nanos() > REST_NANOS_MIN;
  }

  /** {@code open} is how many of the object's messages have yet to be accepted. */
  void onSent(Envelope message, long open) {
    Growth growth = turn.countMessageTo(message.receiver());
    if (growth != Growth.NONE) {
      long nowNanos = shard.nanos();
      long owedNanos = Math.max(0, restsUntilNanos - nowNanos) + restNanos(open);
      restsUntilNanos = nowNanos + (isFull() ? owedNanos : 0);
    }
    if (isToItself(message)) {
      firstCounted = openToItself == 0 ? message.number() : firstCounted;
      count(openToItself + 1, loopGrowth + (growth == Growth.OWN_LOOP ? 1 : 0));
      if (loopGrowth >= Math.max(RUNAWAY_GROWTH_MIN, shard.backlog().bound() / 2)) {
        count(openToItself, 0); // An operator who resumes it is not overruled at once.
        turn.emit(() -> shard.suspendRunaway(message.sender()));
      }
    }
  }

  void onAccepted(Envelope message) {
    if (openToItself > 0 && isToItself(message) && !firstCounted.isAfter(message.number())) {
      count(openToItself - 1, Math.min(loopGrowth, openToItself - 1));
    }
  }

  private long restNanos(long open) {
    return REST_NANOS << Math.min(open / shard.backlog().bound() / 2, DOUBLINGS_MAX);
  }

  private void count(long open, long growth) {
    long openBefore = openToItself;
    long growthBefore = loopGrowth;
    queueSet.onUndo(() -> {
      openToItself = openBefore;
      loopGrowth = growthBefore;
    });
    openToItself = open;
    loopGrowth = growth;
  }

  private boolean isFull() {
    return shard.backlog().isFullFor(turn.address());
  }

  private static boolean isToItself(Envelope message) {
    return message.receiver().equals(message.sender());
  }
}
