package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Call;
import dev.holdfast.api.Cancellation;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.CallId;
import dev.holdfast.runtime.queue.Guarded;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.SystemEvent;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One object's open calls of one kind. A call enters with the turn that makes it, and leaves with
 * the turn that handles its answer, so whoever owns the object in between sends it. For the
 * object's worker only.
 */
final class CallLane implements QueueConsumer {
  /** A call's row moves at its first failure, and that entry has a few small rows besides. */
  private static final int BYTES_MAX = Ownership.ENTRY_BYTES_MAX - (64 << 10);

  /** Calls in memory keep their order, so only this many wait there while that order may change. */
  private static final int READ_AHEAD = 2 * Outbox.PAGE_ROWS;

  /** What a former owner is given to bring an answer that came at the end of its time-out. */
  private static final long PASSING_ON_MILLIS = 1_000;

  private final ObjectQueues queues;
  private final Turn turn;
  private final Lane lane;
  private final SendBudget sendBudget;
  private final @Nullable Dispatcher dispatcher;
  private final Caller caller;
  private final Outbox<PendingCall> outbox;
  private final Schedule schedule;
  private final Doubts doubts;
  private final CallRows rows;
  private final FormerAttempts former;
  private final CallGuard guard;
  private final UrgentCalls urgent = new UrgentCalls();
  private final LiveBacklog live = new LiveBacklog();
  private final CallRoom room;
  private final ParkedTwins twins;
  private boolean retriesGoNext;

  /** The last inherited call that has been read. */
  private ItemNumber readThrough = ItemNumber.NONE;

  /** The time that a timer gave to the calls of its last turn that made any. */
  private long addedTimeOutMillis = Lane.NEVER;

  /** Whether its last call was one that no request and no time-out waits for. */
  private boolean isForCleaningUp;

  /**
   * Since when the backlog could have been read. If it were always due, a new owner would read all
   * the calls that it has inherited before it answered one request.
   */
  private long backlogDueMillis = Lane.NEVER;

  /** The series and the ownership never change while the activation lives. */
  private @Nullable String handlePrefix;

  /** The call whose handler is running, which that handler must not end a second time. */
  private @Nullable PendingCall answering;

  /**
   * A lane whose send budget is not open has no dispatcher, and never has room to hand anything
   * over.
   */
  CallLane(
      ObjectQueues queues,
      Lane lane,
      SendBudget sendBudget,
      @Nullable Dispatcher dispatcher,
      CallDebt debt,
      ObjectHost host) {
    this.queues = queues;
    this.lane = lane;
    this.sendBudget = sendBudget;
    this.dispatcher = dispatcher;
    turn = queues.turn();
    caller = new Caller(queues, this, lane.name(), sendBudget, debt, host);
    outbox = new Outbox<>(queues, lane, sendBudget, dispatcher != null ? dispatcher : _ -> {});
    schedule = outbox.schedule();
    twins = new ParkedTwins(lane);
    room = new CallRoom(lane, caller, outbox, turn.wallMillis());
    doubts = new Doubts(queues.queueSet(), lane, queues.latestNumber());
    rows = new CallRows(turn, lane, caller, outbox);
    guard = new CallGuard(turn, this, caller, outbox, doubts);
    former = new FormerAttempts(queues.abandonedThrough());
    if (dispatcher != null && !lane.isEmpty()) {
      former.adopt(dispatcher, caller);
    }
  }

  /** Returns the lane of this name, of the object whose turn it is. */
  static CallLane of(Turn turn, String name) {
    var queues = ObjectQueues.of(turn);
    return (CallLane) queues.consumerOf(queues.queueSet().lane(Lane.Kind.CALLS, name));
  }

  @Override
  public @Nullable Event next(long dueByMillis) {
    long nowMillis = turn.wallMillis();
    guard.observeClock(nowMillis);
    if (!lane.isEmpty() && isRetired() != (lane.get(Lane.Figure.RETIRED) != 0)) {
      return (SystemEvent) _ -> noteRetirement();
    } else if (former.awaitsOldNews()) {
      return null;
    } else if (!twins.areGone()) {
      return (SystemEvent) _ -> twins.endSome(turn, this);
    } else if (urgent.dueMillis() <= nowMillis && outbox.hasRoomInReserve()) {
      return (SystemEvent)
          _ -> urgent.sendDue(turn.wallMillis(), outbox::hasRoomInReserve, this::sendAhead);
    }
    boolean hasRetry = outbox.hasDueRetry(nowMillis);
    if (!outbox.hasReady()) {
      live.forgetAll();
    }
    // What is read for a service that is down would be too late, and in the way, when it is back.
    long timeOutMillis = caller.timeOutMillis();
    boolean maySave = room.isAnswered(nowMillis) && !live.lacksTime(nowMillis);
    double savable = maySave ? live.savable(nowMillis, timeOutMillis) : 0;
    caller.window().setSavable(savable, timeOutMillis);
    boolean hasReady = outbox.hasReady() && mayReadAhead();
    if (!(hasRetry || hasReady) || !outbox.hasRoomForBacklog(true)) {
      backlogDueMillis = Lane.NEVER;
      return null;
    }
    backlogDueMillis = Math.min(backlogDueMillis, nowMillis);
    if (backlogDueMillis > dueByMillis) {
      return null;
    }
    boolean retries = hasRetry && (retriesGoNext || !hasReady);
    retriesGoNext = !retries;
    return retries ? (SystemEvent) _ -> rows.sendRetries() : (SystemEvent) _ -> sendReady();
  }

  @Override
  public long dueMillis(long nowMillis) {
    if (dispatcher == null) {
      return lane.dueMillisWithout(sendBudget);
    } else if (former.awaitsOldNews()) {
      return Lane.NEVER;
    } else if (holdsBackWrites(nowMillis, 0)) {
      return nowMillis + 1;
    }
    long millis = outbox.dueMillis(nowMillis);
    boolean awaitsOutcome = millis <= nowMillis && outbox.hasHandedOver();
    return Math.min(awaitsOutcome ? Lane.NEVER : millis, urgent.dueMillis());
  }

  @Override
  public boolean holdsBackWrites(long nowMillis, long waitedMillis) {
    return dispatcher != null && room.holdsBackWrites(nowMillis, queues.nanos(), waitedMillis);
  }

  @Override
  public void close() {
    caller.debt().close(caller.account());
  }

  @Override
  public void beforeCommit() {
    guard.observeClock(turn.wallMillis());
    if (outbox.hasAdded()) {
      addedTimeOutMillis = queues.timeOutMillisOf(outbox);
      caller.setTimeOutMillis(addedTimeOutMillis);
      isForCleaningUp = queues.isCleaningUp();
      room.onCallsMade(queues, addedTimeOutMillis != Lane.NEVER);
      // An outage's time-outs go on firing after it. As new calls, theirs would double the load.
      boolean joinsBacklog =
          isForCleaningUp && destinationHas(other -> other.outbox.hasOlderReady());
      outbox.sendAddedWhile(joinsBacklog ? _ -> false : this::handOverNew, this::onJoinedBacklog);
    }
  }

  @Override
  public Guarded guarded() {
    return guard;
  }

  @Override
  public boolean awaitsNews() {
    return former.mayBeUnderWay();
  }

  FormerAttempts former() {
    return former;
  }

  CallRows rows() {
    return rows;
  }

  void onTimedOut(ItemNumber call, long dueMillis) {
    if (!isForCleaningUp) {
      live.onTimedOut(call, dueMillis, turn.wallMillis());
    }
  }

  void hasten(ItemNumber call) {
    urgent.add(call, outbox.backoff(), turn.wallMillis());
  }

  long lastMadeMillis() {
    return lane.isEmpty() ? 0 : lane.get(Lane.Figure.LAST_MADE_MILLIS);
  }

  Call start(long series, String path, StoredCall.Content content) {
    ItemNumber number = queues.nextNumber();
    long madeAtMillis = Math.max(turn.wallMillis(), lastMadeMillis());
    var stored =
        new StoredCall(
            turn.life().number(),
            series,
            number.count(),
            madeAtMillis,
            path,
            content,
            turn.trace());
    if (stored.sizeBytes() > BYTES_MAX) {
      throw new IllegalArgumentException("a call may take at most " + BYTES_MAX + " bytes");
    }
    turn.state()
        .runEngine(() -> {
          // After an outage, a new hold would expire long before the backlog had been sent.
          outbox.addAhead(new PendingCall(caller, number, stored, null, false), stored);
          lane.set(Lane.Figure.LAST_MADE_MILLIS, madeAtMillis);
          doubts.onMade();
        });
    room.onMade();
    if (handlePrefix == null) {
      String destination = caller.name().destination();
      handlePrefix = CallId.handlePrefix(turn.address(), destination, series, number.ownership());
    }
    return queues.nameCall(handlePrefix, number);
  }

  /** Returns whether the lane is waiting for the outcome of just this attempt. */
  boolean awaits(PendingCall attempt) {
    return attempt.caller() == caller && attempt.isHandedOver();
  }

  /** Ends a call by running its handler, unless its caller has been deleted since. */
  void answer(PendingCall call, byte[] body) throws UnreadableAnswerException {
    StoredCall stored = call.stored();
    turn.join(stored.trace());
    room.onAnswer(turn.wallMillis());
    if (stored.life() == turn.life().number()) {
      answering = call;
      try {
        declaration().prepare(this, call, body).run();
      } finally {
        answering = null;
      }
    }
    // After the handler, which has usually cancelled the timer that would otherwise be freed.
    turn.state().runEngine(() -> end(call));
  }

  /** Ends an unanswered call at its author's wish. */
  Cancellation cancel(PendingCall call) {
    if (answering != null && answering.number().equals(call.number())) {
      return Cancellation.TOO_LATE;
    }
    boolean mayHaveRun = awaits(call) || mayHaveRunBefore(call);
    outbox.forgetAdded(call.number());
    end(call);
    turn.emit(call::withdraw);
    return mayHaveRun ? Cancellation.MAY_HAVE_TAKEN_EFFECT : Cancellation.NO_EFFECT;
  }

  /** Returns whether the service may have acted on any attempt before the present one. */
  boolean mayHaveRunBefore(PendingCall call) {
    return former.mayHaveTried(call.number())
        || doubts.contain(call)
        || Trouble.of(call.entry()).mayHaveRun();
  }

  boolean isInDoubt(PendingCall call) {
    return doubts.contain(call);
  }

  void end(PendingCall call) {
    Schedule.Entry entry = call.entry();
    if (entry != null) {
      schedule.remove(entry);
    }
    outbox.remove(call, Index.START);
    if (doubts.onEnded(call)) {
      urgent.remove(call.number());
      queues.consumers(Guarded.Listener.class).forEach(it -> it.onDoubtEnded(call.number()));
    }
  }

  /**
   * Ends a call on an operator's order. An {@link HttpCallKind}'s handler must hear of every end,
   * so such a call expires instead, once an attempt that is under way has had its time.
   */
  void giveUp(PendingCall call) {
    if (dispatcher == null || call.stored().head() == null) {
      end(call);
    } else if (call.stored().deadlineMillis() != CallOptions.ENDED) {
      boolean mayBeUnderWay = awaits(call);
      Trouble before = Trouble.of(call.entry());
      Trouble trouble =
          before.after("ended by an operator", 0).afterAttempt(mayBeUnderWay, turn.wallMillis());
      if (mayBeUnderWay) {
        doubts.add(call, Doubt.UNHANDLED);
      }
      rows.expire(call, trouble, mayBeUnderWay ? dispatcher.destination().timeout().toMillis() : 0);
    } else {
      return; // It is expiring already.
    }
    turn.emit(call::withdraw);
  }

  void doubt(PendingCall attempt, Doubt cause) {
    PendingCall call = awaits(attempt) ? attempt : ofFormerAttempt(attempt);
    if (call != null) {
      doubts.add(call, cause);
    }
  }

  private @Nullable PendingCall ofFormerAttempt(PendingCall attempt) {
    return attempt.caller() == caller ? null : rows.find(attempt.number());
  }

  /** Has a call whose attempt has failed leave memory, and come back after a back-off. */
  void retryLater(PendingCall attempt, Trouble trouble) {
    if (awaits(attempt)) {
      backOff(attempt, trouble);
    }
  }

  /**
   * Keeps to a wait that the service asked of an earlier attempt. No timer then awaits a present
   * one, so that is withdrawn only if the call is in doubt, as one that has changed hands is.
   */
  void putOff(ItemNumber number, long series, long notBeforeMillis) {
    PendingCall call = rows.findUnanswered(number);
    if (call == null
        || call.stored().series() != series
        || (awaits(call) && !doubts.contain(call))) {
      return;
    }
    long nowMillis = turn.wallMillis();
    Trouble before = Trouble.of(call.entry());
    if (notBeforeMillis > Math.max(nowMillis, before.notBeforeMillis())) {
      Trouble trouble =
          before
              .after(Postponement.REASON, before.expectedBytes())
              .afterAttempt(true, notBeforeMillis)
              .asOf(nowMillis);
      backOff(call, trouble);
      turn.emit(call::withdraw);
    }
  }

  /** Stores what came of an earlier attempt, and withdraws any present one that has not left. */
  void supersede(PendingCall call, Trouble trouble) {
    doubts.add(call, Doubt.UNHANDLED);
    backOff(call, trouble);
    turn.emit(call::withdraw);
  }

  /**
   * Puts an expiry off, and returns true, while an attempt that this lane does not await may still
   * bring the answer. None of those began after the call's deadline.
   */
  boolean waitsOutOtherAttempts(PendingCall call) {
    long timeOutMillis = dispatcher().destination().timeout().toMillis();
    boolean isEnded = call.stored().deadlineMillis() == CallOptions.ENDED;
    long lastBeganMillis =
        isEnded ? Trouble.of(call.entry()).notBeforeMillis() : call.stored().deadlineMillis();
    long leftMillis = lastBeganMillis + timeOutMillis + PASSING_ON_MILLIS - turn.wallMillis();
    boolean waits =
        leftMillis > 0 && (former.mayHaveTried(call.number()) || (isEnded && isInDoubt(call)));
    if (waits) {
      rows.rest(call, leftMillis);
    }
    return waits;
  }

  /**
   * Adds new calls that have long waited for their first attempts to the backlog. They would
   * otherwise keep the room that newer calls need as soon as the service recovers.
   */
  void putBack(List<PendingCall> calls) {
    for (PendingCall call : calls) {
      if (awaits(call)) {
        outbox.putBack(call, call.stored().encode());
        onJoinedBacklog(call);
        urgent.onFailed(call.number(), outbox.backoff(), turn.wallMillis());
      }
    }
  }

  /** Has a call whose answer was parked sent again, with a clean record. */
  void askAgain(PendingCall call) {
    if (caller.name().destination().equals(LaneName.NO_DESTINATION)) {
      of(turn, declaration().name().text()).adopt(call.number(), call.stored());
      end(call);
    } else {
      rows.restart(call);
    }
  }

  /**
   * Keeps an answer for an operator, with its call in doubt. Returns false if one entry cannot hold
   * both the answer and the call's move, which the call's next answer will find done.
   */
  boolean park(PendingCall call, byte[] answer, String reason) {
    if (!call.isAside() && call.stored().sizeBytes() + answer.length > BYTES_MAX) {
      return false;
    }
    doubts.add(call, Doubt.UNHANDLED);
    rows.park(call, answer);
    ParkedAnswers.noticeOf(caller.name(), call.number(), call.stored(), reason).save(turn);
    return true;
  }

  /** Has a call sent ahead of all others unless it is under way, and returns whether it can be. */
  boolean sendNow(PendingCall call) {
    if (dispatcher == null) {
      return false;
    }
    handOverOnce(call);
    turn.emit(() -> dispatcher().addFirst(call));
    return true;
  }

  /** A7: returns whether the present turn must be refused, since it would make one more call. */
  boolean refusesTurn() {
    return dispatcher != null
        && room.isOut(turn.wallMillis(), queues.nanos())
        && caller.debt().routes().contains(queues.handler());
  }

  boolean isRetired() {
    return sendBudget.status() == SendBudget.Status.RETIRED;
  }

  /** An answer usually reads the entry that its call's turn has made, and cancels its time-out. */
  private boolean handOverNew(PendingCall call) {
    call.expect(turn.state().entryLikelyReadAgain(), turn.state().newestTimerHash());
    outbox.handOver(call);
    if (!caller.isGone()) {
      queues.queueSet().onUndo(call::settle);
      call.owe(addedTimeOutMillis, queues.nanos());
    }
    return true;
  }

  private void handOverReady(ItemNumber number, byte[] value) {
    PendingCall call = rows.readyCall(number, value);
    if (doubts.isInherited(number) && number.isAfter(readThrough)) {
      readThrough = number;
      call.markJustInherited();
    }
    rows.handOver(call);
  }

  private void onJoinedBacklog(PendingCall call) {
    live.add(call.number());
    countIfSavable(call);
  }

  private void countIfSavable(PendingCall call) {
    if (caller.isTimed() && !call.isBacklog()) {
      live.countSavable(turn.wallMillis(), caller.timeOutMillis());
    }
  }

  private void backOff(PendingCall attempt, Trouble trouble) {
    countIfSavable(attempt);
    rows.backOff(attempt, trouble);
    urgent.onFailed(
        attempt.number(), outbox.backoff(), Math.max(turn.wallMillis(), trouble.notBeforeMillis()));
  }

  private boolean destinationHas(Predicate<CallLane> test) {
    for (CallLane other : queues.consumers(CallLane.class)) {
      if (other.dispatcher == dispatcher && test.test(other)) {
        return true;
      }
    }
    return false;
  }

  /** No answer will ever free the timers that began to wait before a destination was retired. */
  private void noteRetirement() {
    lane.set(Lane.Figure.RETIRED, isRetired() ? 1 : 0);
    queues.consumers(Guarded.Listener.class).forEach(Guarded.Listener::onDoubtsEnded);
  }

  private AnswerHandler declaration() {
    return turn.instance().handler(AnswerHandler.class, caller.name().kind());
  }

  /** The call keeps its idempotency key, and its number, by which it is in doubt. */
  private void adopt(ItemNumber number, StoredCall stored) {
    outbox.add(new PendingCall(caller, number, stored, null, true), stored);
    doubts.onInherited();
  }

  private boolean sendAhead(ItemNumber number) {
    PendingCall call = rows.findUnanswered(number);
    if (call == null || turn.wallMillis() < Trouble.of(call.entry()).notBeforeMillis()) {
      return false;
    }
    handOverOnce(call);
    turn.emit(() -> dispatcher().addAhead(call));
    return true;
  }

  private void handOverOnce(PendingCall call) {
    if (!awaits(call)) {
      rows.handOver(call);
    }
  }

  /** Beside a backlog that can still beat its time-outs, another only trickles. */
  private boolean mayReadAhead() {
    int inHand = outbox.readyBacklogInHand();
    if (!live.isOvertaken() && destinationHas(other -> other.live.isOvertaken())) {
      return inHand < Outbox.PAGE_ROWS;
    }
    // More than a round trip's worth would wait in memory for longer than its head start.
    int underWay = caller.backlogUnderWay();
    long assured = live.hasUnread() ? caller.window().assured() : 0;
    long ahead = live.isOvertaken() ? Math.min(assured, underWay) : assured;
    return !live.hasHadCalls() || inHand < underWay + Math.max(ahead, READ_AHEAD);
  }

  private void sendReady() {
    BooleanSupplier hasRoom = () -> outbox.hasRoomForBacklog(false);
    BiConsumer<ItemNumber, byte[]> sender = this::handOverReady;
    if (live.isOvertaken()) {
      live.send((first, last) -> outbox.sendReadyBetween(first, last, hasRoom, sender));
    } else {
      outbox.sendReadyWhile(hasRoom, sender.andThen((number, _) -> live.forgetThrough(number)));
    }
  }

  Dispatcher dispatcher() {
    return Objects.requireNonNull(dispatcher);
  }
}
