package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.object.containment.Bulkhead;
import dev.holdfast.runtime.object.containment.QuarantineCheck;
import dev.holdfast.runtime.object.containment.QuarantineCheck.Precaution;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.runtime.state.ObjectState;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of an activation. Each run is one batch: it picks events and runs their turns
 * until none is left or the batch is long enough, and then hands the batch to the loop.
 */
final class TurnRunner implements TurnTask {
  /** What follows a step of the worker's. */
  private enum Next {
    /** The batch may take another turn. */
    GO_ON,
    /** There is nothing more to run. */
    LEAVE,
    /** There is more to run, but objects that are waiting for a worker go first. */
    YIELD,
    /** The loop will send a worker back, unless the activation has ended. */
    STOP
  }

  private final Activation activation;
  private final Activations node;
  private final Mailbox mailbox;
  private final Batcher batcher;
  private final QuarantineCheck quarantineCheck;
  private final Turn turn;
  private final Transactor transactor;
  private final Lookahead lookahead;
  private final Admission admission;
  private final Bulkhead bulkhead;
  private final RuntimePorts ports;
  private final Clock clock;

  private boolean started;
  private boolean loaded;
  private long turns;

  /** The event source has had nothing in this batch, so its other arrivals need not ask again. */
  private boolean sourceIsQuiet;

  /** When the batch began, or its last turn ended. It is read before the next turn's time. */
  private long nowNanos;

  /** A mailbox entry that has passed the quarantine check, and runs as soon as a worker is back. */
  private @Nullable MailboxEntry cleared;

  /** What the loop must do, after it has the batch, for a worker that stops. */
  private @Nullable Runnable followUp;

  /** The place in the bulkhead that the present turn has, if it needs one. */
  private volatile Bulkhead.@Nullable Place place;

  /** Whether to keep no instance and no cache, until the next turn. */
  private volatile boolean shrunk;

  /** What the next batch is to bring the object's filters down to. */
  private volatile long filterBytesMax = Long.MAX_VALUE;

  TurnRunner(Activation activation, Activations node, Mailbox mailbox, Batcher batcher, Turn turn) {
    this.activation = activation;
    this.node = node;
    this.mailbox = mailbox;
    this.batcher = batcher;
    quarantineCheck = activation.supervisor().quarantineCheck();
    this.turn = turn;
    admission = activation.admission();
    bulkhead = node.bulkhead();
    ports = activation.host().ports();
    clock = ports.clock();
    lookahead = new Lookahead(mailbox, turn.state());
    transactor = new Transactor(turn, batcher, admission, activation.host());
  }

  @Override
  public void run() {
    boolean counted = bulkhead.workerArrived();
    Next next = runBatchUnlessFenced(counted);
    bulkhead.workerLeft();
    Runnable forLoop = followUp;
    followUp = null;
    // Once the mailbox has let this worker go, another may be using these fields.
    boolean comesBack = next == Next.YIELD || (next == Next.LEAVE && !mailbox.intake.leave());
    activation.handBack();
    if (comesBack) {
      ports.workers().execute(this);
    } else if (forLoop != null) {
      ports.loop().execute(forLoop);
    }
  }

  @Override
  public boolean canWait() {
    return mailbox.intake.canWait();
  }

  @Override
  public long turns() {
    return turns;
  }

  @Override
  public boolean isFenced() {
    return activation.host().isFenced();
  }

  @Override
  public long givenUpBytes() {
    return activation.givenUpBytes();
  }

  @Override
  public void onGreedy(Runnable proceed) {
    ports.loop().execute(() -> activation.supervisor().onGreedy(proceed, clock.nanos()));
  }

  @Override
  public void beforeInterrupt() {
    transactor.beforeInterrupting(mailbox.current());
  }

  /** For the loop: asks the next worker to let go of memory, and returns whether that is news. */
  boolean shrink() {
    boolean before = shrunk;
    shrunk = true;
    return !before;
  }

  /** For the loop. If the worker misses this, its batch says so, and the loop asks again. */
  void shrinkFiltersTo(long bytesMax) {
    filterBytesMax = bytesMax;
  }

  /** For the loop: a turn that no longer counts may never end, and must not shut its route. */
  void releaseBody() {
    Bulkhead.Place held = place;
    if (held != null) {
      held.releaseBody();
    }
  }

  /** For any thread. */
  boolean hasLentPlace() {
    Bulkhead.Place held = place;
    return held != null && held.isLent();
  }

  /** For the loop. */
  boolean runsReplacedBuild() {
    return turn.runsReplacedBuild();
  }

  private Next runBatchUnlessFenced(boolean counted) {
    if (activation.isOver()) {
      return Next.STOP;
    }
    try {
      Next next = runBatch(counted);
      if (next != Next.STOP && turn.hasUnrecordedChanges()) {
        var entry = new MailboxEntry(FeedRecords.STORE, MailboxEntry.Source.BOOKKEEPING, nowNanos);
        var _ = transactor.run(entry, Event::run);
      }
      if (admission.lacksRoomForInstance(turn.instanceBytes(), turn.weightBytes())) {
        // What its constructor read would keep as much room in the cache.
        turn.state().begin(activation.appliedSections(), 0);
        turn.discardInstance();
      }
      turn.rest(shrunk);
      batcher.endBatch(nowNanos);
      return next;
    } catch (ObjectState.Fenced _) {
      turn.leaveTrace();
      return Next.STOP;
    } catch (ObjectState.Damaged damage) {
      turn.leaveTrace();
      followUp = () -> activation.onDamaged(damage);
      return Next.STOP;
    }
  }

  private Next runBatch(boolean counted) {
    // Other threads write these, so reading them for each turn would cost cache misses.
    long appliedSections = activation.appliedSections();
    long cacheBytesMax = shrunk ? 0 : node.objectCacheBytesMax();
    long askedBytes = filterBytesMax;
    if (askedBytes != Long.MAX_VALUE) {
      filterBytesMax = Long.MAX_VALUE;
    }
    turn.state().limitFilters(Math.min(askedBytes, node.limits().nodeFilterBytes()));
    Refusal noRoom = admission.whyNoRoomForResults();
    long beganAtNanos = clock.nanos();
    nowNanos = beganAtNanos;
    sourceIsQuiet = false;
    Next next = Next.GO_ON;
    while (next == Next.GO_ON) {
      turn.state().begin(appliedSections, cacheBytesMax);
      turn.begin(clock.wallMillis());
      if (!started) {
        started = true;
        turn.accompany(activation.host().eventSources().create(turn, activation));
      }
      next =
          step(batcher.isFull() || nowNanos - beganAtNanos >= Batcher.NANOS_MAX, noRoom, counted);
    }
    return next;
  }

  private Next step(boolean batchIsOver, @Nullable Refusal noRoom, boolean counted) {
    boolean wasCleared = cleared != null;
    MailboxEntry entry = wasCleared ? cleared : pick();
    cleared = null;
    if (entry == null) {
      return Next.LEAVE;
    }
    if (batchIsOver) {
      mailbox.putBack(entry);
      return Next.YIELD;
    }
    if (!wasCleared && entry.postedAtNanos - nowNanos > 0) {
      // A3: it may have come long after the turn's time was read, as during a slow load.
      mailbox.putBack(entry);
      nowNanos = clock.nanos();
      return Next.GO_ON;
    }
    lookahead.before(entry);
    Refusal refusal = refusalOf(entry, noRoom);
    if (refusal != null && entry.isRefusedFor(refusal)) {
      return refuse(entry, refusal);
    }
    if (!wasCleared && (awaitsRoom(entry, refusal) || awaitsAccusation(entry))) {
      return Next.STOP;
    }
    return admit(entry, counted);
  }

  /** Chooses between the mailbox's next entry and the event source's next event. */
  private @Nullable MailboxEntry pick() {
    InternalEventSource eventSource = turn.eventSource();
    eventSource.setNanos(nowNanos);
    MailboxEntry entry = mailbox.take(nowNanos);
    if (entry != null && entry.queues) {
      long cameAtMillis =
          turn.wallMillis() - TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.postedAtNanos);
      if (sourceIsQuiet && !isHeldBack(entry, cameAtMillis)) {
        return entry;
      }
      Event due =
          eventSource.next(
              mailbox.favoursInternal()
                  ? turn.wallMillis()
                  : cameAtMillis - Mailbox.PATIENCE_MILLIS);
      Event timer =
          due == null && !mailbox.favoursInternal() && mailbox.favoursTimers()
              ? eventSource.nextTimer(turn.wallMillis())
              : null;
      due = due == null ? timer : due;
      sourceIsQuiet = due == null;
      if (due == null && !isHeldBack(entry, cameAtMillis)) {
        return entry;
      }
      mailbox.putBack(entry);
      entry =
          due != null ? mailbox.takeOwn(due, timer != null, nowNanos) : mailbox.takePastArrivals();
    }
    if (entry != null) {
      return entry;
    }
    Event due = eventSource.next(turn.wallMillis());
    return due == null ? null : mailbox.takeOwn(due, false, nowNanos);
  }

  private boolean isHeldBack(MailboxEntry arrival, long cameAtMillis) {
    InternalEventSource eventSource = turn.eventSource();
    // The clock may have been set back since it came.
    return Math.min(cameAtMillis, turn.wallMillis()) >= eventSource.holdsBackFromMillis()
        || (arrival.mayWrite() && eventSource.holdsBackWrites(turn.wallMillis() - cameAtMillis));
  }

  /** The turns ahead of an arrival may have used up the room that there was when it came. */
  private @Nullable Refusal refusalOf(MailboxEntry entry, @Nullable Refusal noRoom) {
    ExternalEvent arrival = entry.arrival;
    if (arrival == null) {
      return admission.hasRoomForOwnWork() ? noRoom : Refusal.LOG_FULL;
    } else if (arrival.isCancelled()) {
      return Refusal.CANCELLED;
    } else if (!admission.logHasRoom(entry.mayWrite())) {
      return Refusal.LOG_FULL;
    }
    return loaded || admission.mayLoad() ? noRoom : Refusal.NODE_FULL;
  }

  /** An internal event cannot be refused, so it waits. Its turns could otherwise fill the heap. */
  private boolean awaitsRoom(MailboxEntry entry, @Nullable Refusal reason) {
    if (reason != null) {
      mailbox.putBack(entry);
      followUp = () -> activation.refuseAllAndAwaitRoom(reason);
    }
    return reason != null;
  }

  private boolean awaitsAccusation(MailboxEntry entry) {
    Precaution precaution = quarantineCheck.precautionFor(entry.event, turn.wasEverConstructed());
    if (precaution != Precaution.NONE) {
      cleared = entry;
      boolean alone = precaution == Precaution.TRY_ALONE;
      followUp = () -> activation.supervisor().hold(entry, alone, clock.nanos());
    }
    return precaution != Precaution.NONE;
  }

  private Next admit(MailboxEntry entry, boolean counted) {
    String whyParked = quarantineCheck.whyParked(entry.event);
    if (whyParked != null) {
      return runTurn(entry, (parked, _) -> parked.park(turn, whyParked));
    }
    return counted || bulkhead.isLarge(entry.weightBytes)
        ? runWithinBulkhead(entry)
        : runTurn(entry, Event::run);
  }

  private Next runWithinBulkhead(MailboxEntry entry) {
    Label label = entry.event.label();
    if (label.equals(Label.NONE)) {
      return runTurn(entry, Event::run);
    }
    String handler = turn.address().type() + " " + label.handler();
    Bulkhead.Place entered =
        bulkhead.enter(
            handler,
            turn.wasEverConstructed(),
            entry.weightBytes,
            ports.workersSpin().getAsBoolean());
    if (entered == null && entry.arrival == null) {
      entered = bulkhead.pass(handler, turn.address(), turn.wasEverConstructed(), nowNanos);
    }
    if (entered == null) {
      return entry.arrival != null
          ? refuse(entry, Refusal.NO_THREAD)
          : runTurn(entry, Event::postpone);
    }
    place = entered;
    try {
      // The loop may have ended the activation just before it could see this place.
      Next next = activation.isOver() ? Next.STOP : runTurn(entry, Event::run);
      if (!activation.isOver()) {
        entered.onFinished();
      }
      return next;
    } finally {
      place = null;
      entered.leave();
    }
  }

  private Next refuse(MailboxEntry entry, Refusal reason) {
    return batcher.refuse(entry, reason, nowNanos) ? Next.GO_ON : Next.STOP;
  }

  private Next runTurn(MailboxEntry entry, BiConsumer<Event, Turn> action) {
    if (shrunk) {
      shrunk = false;
    }
    entry.beganAtNanos = nowNanos;
    Transactor.Result result = transactor.run(entry, action, hasLentPlace());
    loaded = true;
    turns++;
    return switch (result) {
      case COMMITTED -> {
        nowNanos = entry.endedAtNanos;
        yield Next.GO_ON;
      }
      case RELOADED -> {
        cleared = entry;
        yield Next.YIELD;
      }
      case AWAITS_ROOM -> {
        mailbox.putBack(entry);
        // The log must have any copies before it can say whether it has room for more.
        followUp = activation::awaitRoom;
        yield Next.STOP;
      }
      case TOO_LATE -> Next.STOP;
    };
  }
}
