package dev.holdfast.runtime.work.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.Guarded;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.queue.YoungEntries;
import dev.holdfast.runtime.queue.parking.Keepers;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One object's timers, which fire in the order of their times. For the object's worker only. */
public final class TimerLane implements QueueConsumer, Guarded.Listener {
  /**
   * A3: a request may pass a timer that is only this late. A busy object always has some just due.
   */
  static final long SLACK_MILLIS = 900;

  private static final int READ_AT_ONCE_MAX = 256;

  private final ObjectQueues queues;
  private final Turn turn;
  private final Lane lane;
  private final Schedule schedule;
  private final BlockedTimers blocked;
  private final Retries retries;
  private final ShardTimers shard;
  private boolean awaitsWatermark;
  private boolean isDeleted;
  private @Nullable FiringWindow window;

  /** Null until the object has cancelled enough timers to be worth their memory. */
  private @Nullable YoungEntries young;

  private int cancelled;

  /** How many to read next. It follows the number that were due, so that few are read in vain. */
  private int pageRows = 2;

  TimerLane(ObjectQueues queues, Lane lane, ShardTimers shard) {
    this.queues = queues;
    this.lane = lane;
    this.shard = shard;
    turn = queues.turn();
    schedule = new Schedule(lane);
    blocked = new BlockedTimers(queues, lane, schedule);
    retries = new Retries(lane);
  }

  /** Returns the timers of the object whose turn it is. */
  static TimerLane of(Turn turn) {
    var queues = ObjectQueues.of(turn);
    return (TimerLane) queues.consumerOf(laneIn(queues.queueSet()));
  }

  public static Lane laneIn(QueueSet queueSet) {
    return queueSet.lane(Lane.Kind.TIMERS, "");
  }

  @Override
  public @Nullable Event next(long dueByMillis) {
    awaitsWatermark = false;
    long nowMillis = turn.wallMillis();
    long byMillis = Math.min(dueByMillis, nowMillis);
    YoungEntries newest = young;
    if (newest != null && newest.needsListing(nowMillis)) {
      // Before any timer fires, since these may be earlier.
      return (SystemEvent) _ -> newest.listSome(turn.wallMillis());
    }
    if (retries.areAhead(nowMillis)) {
      return (SystemEvent) _ -> retries.bringSomeBack(turn.wallMillis(), queues.queueSet());
    }
    if (firstDueMillis() > byMillis || dueMillis(nowMillis) > nowMillis) {
      return null;
    } else if (blocked.hasFreed()) {
      // Before any timer fires, since those that come back may be earlier.
      return (SystemEvent) _ -> blocked.bringSomeBack();
    } else if (schedule.nextDueMillis() < schedule.firstTakenMillis()) {
      return (SystemEvent) _ -> readDue();
    }
    Schedule.Entry first = Objects.requireNonNull(schedule.firstTaken());
    Guards guards = Guards.of(first);
    for (Guarded calls : queues.guarded()) {
      awaitsWatermark |=
          !calls.hasHeardThrough(schedule.firstTakenMillis(), guards.mayAwait(calls))
              || calls.awaitsUnfinished(guards.perhapsUnfinished(calls), first.dueMillis());
    }
    if (awaitsWatermark) {
      return null;
    }
    window = window == null ? new FiringWindow(queues.mailboxSender()) : window;
    return window.next(new Firing(first, shard));
  }

  @Override
  public long dueMillis(long nowMillis) {
    if (retries.areAhead(nowMillis)) {
      return 0;
    }
    boolean waits = awaitsWatermark || isHeld() || (window != null && window.isFull());
    return Math.min(
        youngMillis(), waits ? Lane.NEVER : Math.max(firstDueMillis(), restsUntil(nowMillis)));
  }

  @Override
  public int eventsInARow() {
    return READ_AT_ONCE_MAX;
  }

  @Override
  public long holdsBackFromMillis() {
    if (retries.areAhead(turn.wallMillis())
        || (isHeld() && !lane.table(Lane.Table.PARKED).isEmpty())) {
      return 0;
    }
    long promisedMillis = retries.firstPromisedMillis(Math.min(firstDueMillis(), youngMillis()));
    return Math.min(promisedMillis, Lane.NEVER - SLACK_MILLIS) + SLACK_MILLIS;
  }

  @Override
  public void beforeCommit() {
    if (isDeleted) {
      isDeleted = false;
      if (!lane.table(Lane.Table.PARKED).isEmpty()) {
        Notice.removeTimers(turn);
      }
      lane.clear();
    }
  }

  @Override
  public void onDoubtEnded(ItemNumber call) {
    blocked.free(call);
  }

  @Override
  public void onDoubtsEnded() {
    blocked.freeAll();
  }

  /** Has all timers deleted as the turn ends, with any that it has yet to set. */
  void deleteAll() {
    queues.queueSet().onUndo(() -> isDeleted = false);
    isDeleted = true;
  }

  /** Without {@code named} calls, a timer keeps any that the one which it replaces had. */
  void set(Key name, long dueMillis, Guards.@Nullable Named named) {
    YoungEntries admitting = young != null && young.admits(name, dueMillis) ? young : null;
    Schedule.Entry old = admitting == null ? schedule.find(name) : null;
    Guards guards = named != null ? named : guardsAfter(old, dueMillis);
    queues.setCleaningUp(false);
    if (named != null && !named.calls().isEmpty()) {
      queues.onTimeOutSet(named.calls(), dueMillis - turn.wallMillis());
    }
    if (old != null) {
      remove(old);
    }
    var timer = new Schedule.Entry(name, dueMillis, 0, guards.encode());
    if (admitting != null) {
      admitting.add(timer, turn.wallMillis());
    } else {
      schedule.add(timer);
    }
  }

  /** Returns whether a timer of this name is set for later than a time. */
  boolean isSetAfter(Key name, long millis) {
    if (young != null) {
      young.listIfYoung(name);
    }
    Schedule.Entry timer = schedule.find(name);
    return timer != null && timer.dueMillis() > millis;
  }

  void cancel(Key name) {
    Schedule.Entry timer = young != null && young.remove(name) ? null : schedule.find(name);
    if (timer == null) {
      return;
    }
    remove(timer);
    if (young != null) {
      young.onCancelled();
    } else if (++cancelled >= turn.state().busyRows()) {
      young = lane.keepYoung(turn.state());
    }
  }

  /** A2: the only way to a timer's handler. */
  void fireOrBlock(Schedule.Entry timer) {
    if (turn.state().callEngine(() -> takeUnlessInDoubt(timer))) {
      var id = TimerId.of(timer.name());
      queues.setCleaningUp(true);
      turn.instance().handler(TimerFamily.Handler.class, id.family()).body().accept(id.name());
    }
  }

  void retryLater(Schedule.Entry timer) {
    schedule.replace(timer, retries.after(timer, turn.wallMillis(), turn.state().format()));
  }

  /**
   * A3: no timer moves, so requests go on waiting for it, and it looks late to the next owner too.
   */
  void restUntil(long millis) {
    lane.set(Lane.Figure.RESTS_UNTIL_MILLIS, millis);
  }

  /** Returns whether parked events, which came first, are being retried. */
  boolean isHeld() {
    return shard.isHeld(turn.address());
  }

  Schedule schedule() {
    return schedule;
  }

  /** Returns the first parked timers from a place on, in the order in which they were due. */
  List<Keepers.ParkedTimer> parkedFrom(Key place, int most) {
    var found = new ArrayList<Keepers.ParkedTimer>();
    for (Index.Row row : lane.table(Lane.Table.PARKED).scan(place, most)) {
      Schedule.Entry timer = schedule.at(new Decoder(row.key().bytes()));
      Label label = TimerId.of(timer.name()).label(timer.dueMillis());
      found.add(new Keepers.ParkedTimer(row.key(), label));
    }
    return found;
  }

  /** It may be too early, since cancelling a timer does not look for the next. */
  private long firstDueMillis() {
    return blocked.hasFreed() ? 0 : Math.min(schedule.nextDueMillis(), schedule.firstTakenMillis());
  }

  /** No young timer is due before this. */
  private long youngMillis() {
    return young == null ? Lane.NEVER : young.listByMillis();
  }

  /** A rest that ends too far ahead was begun before the clock was set back. */
  private long restsUntil(long nowMillis) {
    long millis = lane.get(Lane.Figure.RESTS_UNTIL_MILLIS);
    return millis > nowMillis + ShardTimers.REST_MILLIS_MAX ? 0 : millis;
  }

  private boolean takeUnlessInDoubt(Schedule.Entry timer) {
    schedule.remove(timer);
    Guards guards = Guards.of(timer);
    for (Guarded calls : queues.guarded()) {
      guards.perhapsUnfinished(calls).forEach(calls::doubtIfUnfinished);
    }
    return !blocked.addIfInDoubt(retries.asPromised(timer));
  }

  private void readDue() {
    int limit = pageRows;
    pageRows = 2;
    schedule.readDue(
        turn.wallMillis(),
        limit,
        timer -> {
          schedule.take(timer);
          pageRows = Math.min(pageRows + 2, READ_AT_ONCE_MAX);
          return true;
        });
  }

  private Guards guardsAfter(Schedule.@Nullable Entry old, long dueMillis) {
    if (old != null && Guards.of(old) instanceof Guards.Named kept) {
      return kept;
    }
    // The calls made so far are guarded, even if the clock has been set back.
    long millis = dueMillis;
    for (Guarded calls : queues.guarded()) {
      millis = Math.max(millis, calls.lastMadeMillis());
    }
    return new Guards.MadeBy(millis, queues.lastCallNumber());
  }

  private void remove(Schedule.Entry timer) {
    schedule.remove(timer);
    if (timer.isParked()) {
      Notice.remove(turn, TimerId.of(timer.name()).label(timer.dueMillis()).name());
    }
  }
}
