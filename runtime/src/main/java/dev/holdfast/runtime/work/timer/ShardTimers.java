package dev.holdfast.runtime.work.timer;

import dev.holdfast.api.Timers;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.parking.Keepers;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.queue.parking.ParkedEvents;
import dev.holdfast.runtime.state.Key;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Gives the objects of one shard their timers. Any thread may use it. */
public final class ShardTimers implements QueueConsumer.Factory {
  /** Any longer, and an object would drop off the list of those that wait for another jar. */
  static final long REST_MILLIS_MAX = 50_000;

  private static final long REST_MILLIS_MIN = 2_000;
  private static final long MILLIS_BETWEEN_TRIES = 2;

  private final AtomicLong lastTryMillis = new AtomicLong();
  private final AtomicInteger fired = new AtomicInteger();
  private final ParkedEvents parked;
  private final long openedAtMillis;

  /** Makes the timers of a shard that this node begins to serve now. */
  public ShardTimers(ParkedEvents parked, Clock clock) {
    this.parked = parked;
    openedAtMillis = clock.wallMillis();
  }

  /** For a constructor: declares a family of timers. */
  public static Timers declare(
      Turn turn, Instance instance, String family, Consumer<String> handler) {
    instance.register(TimerFamily.Handler.class, family, new TimerFamily.Handler(handler));
    return new TimerFamily(turn, family);
  }

  /** Within a turn: returns a family of timers, without running the object's constructor. */
  public static Timers family(Turn turn, String family) {
    return new TimerFamily(turn, family);
  }

  /** Within a turn: returns whether a timer is set for more than so long from now. */
  public static boolean isSetBeyond(Turn turn, String family, String name, Duration delay) {
    Key key = TimerId.prefixOf(family).text(name);
    long millis = turn.wallMillis() + delay.toMillis();
    return turn.state().callEngine(() -> TimerLane.of(turn).isSetAfter(key, millis));
  }

  /** Within a turn that deletes its object: has the timers go too. */
  public static void deleteAll(Turn turn) {
    turn.state().runEngine(() -> TimerLane.of(turn).deleteAll());
  }

  /** Within a turn: fires a parked timer, unless a call that it guards is in doubt. */
  public static void retry(Turn turn, Notice notice) {
    TimerLane lane = TimerLane.of(turn);
    Schedule.Entry timer = lane.schedule().find(TimerId.of(notice).entryName());
    Objects.requireNonNull(timer, "a parked timer is missing");
    lane.fireOrBlock(timer);
  }

  /** Within a turn: deletes a parked timer. */
  public static void drop(Turn turn, Notice notice) {
    TimerLane.of(turn).cancel(TimerId.of(notice).entryName());
  }

  /** As {@link Keepers#timersFrom}. */
  public static List<Keepers.ParkedTimer> parkedFrom(Turn turn, Key place, int most) {
    return TimerLane.of(turn).parkedFrom(place, most);
  }

  @Override
  public SendBudget sendBudgetOf(ObjectAddress object, Lane lane) {
    return SendBudget.TIMERS;
  }

  @Override
  public QueueConsumer open(ObjectQueues queues, Lane lane, SendBudget sendBudget) {
    return new TimerLane(queues, lane, this);
  }

  /** For the loop: passes on what has been counted since the last time. */
  public void reportTo(RuntimeMetrics metrics) {
    metrics.count(RuntimeMetrics.Count.DUE_TIMERS, fired.getAndSet(0));
  }

  void countDue() {
    fired.incrementAndGet();
  }

  long openedAtMillis() {
    return openedAtMillis;
  }

  boolean isHeld(ObjectAddress object) {
    return parked.isRetrying(object);
  }

  /**
   * Spaces out the timers that need another jar, so that a crowd leaves the shard to the others.
   */
  long nextTryMillis(long nowMillis) {
    return lastTryMillis.updateAndGet(last ->
        Math.clamp(
            last + MILLIS_BETWEEN_TRIES, nowMillis + REST_MILLIS_MIN, nowMillis + REST_MILLIS_MAX));
  }
}
