package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.queue.SendBudget;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A5: chooses which call to one destination gets the next attempt. For the calls' thread only.
 *
 * <p>Each kind of call has {@linkplain KindQueues queues and a back-off} of its own. The kinds take
 * turns, and within a queue so do the objects, so none waits for another's backlog. Attempts may
 * hang, so neither one kind nor its repeats may take all the slots.
 *
 * <p>There are as many slots as the destination's concurrency, or as its connections can carry if
 * that is less. So calls wait here, and nowhere else.
 */
final class Slots {
  /** A kind leaves this part of the slots to other kinds, and its repeats as much to new calls. */
  private static final int RESERVED_PART = 8;

  /**
   * A kind that is being answered may borrow the reserve, for as long as so many slots stay free.
   */
  private static final int NEVER_LENT = 64;

  /**
   * Beyond these, a backlog gets only the slots that no new call wants. With equal turns, the new
   * calls would miss their time-outs after an outage, and so make the next backlog. Those of its
   * calls that have not failed are assured of no more than a reserve.
   */
  private static final int BACKLOG_SLOTS_ASSURED = 512;

  /** While any object's writes wait for room, a kind's untried backlog has only this part. */
  private static final int TRICKLE_PART = 256;

  private final int concurrency;
  private final Destination destination;
  private final Map<SendBudget, CallDebt> debts = new ConcurrentHashMap<>();

  /** In the order of their next turns. */
  private final SequencedMap<SendBudget, KindQueues> kinds = new LinkedHashMap<>();

  /** The calls that an operator wants sent now. */
  private final CallQueue ordered = new CallQueue(CallQueue.Sort.PROMPT);

  private volatile int capacity;
  private volatile boolean isShutOut;
  private int inFlight;
  private boolean hasCallersBehind;

  /** Whether the last {@link #take} passed a call over for want of a slot. */
  private boolean wasFull;

  /** A call that has been given a slot, with so many of its kind under way. */
  record Slot(PendingCall call, KindQueues kind, CallQueue from, int ahead) {}

  Slots(Destination destination) {
    this.destination = destination;
    concurrency = destination.concurrency();
    capacity = concurrency;
  }

  /** Begins a round of takes, with the number of attempts that the transport can carry. */
  void setCapacity(int attempts, boolean hasNoConnection) {
    isShutOut = hasNoConnection;
    capacity = Math.min(concurrency, attempts);
    wasFull = false;
  }

  /** For any thread. */
  boolean hasFewConnections() {
    return capacity < concurrency;
  }

  /** For any thread: returns whether the service listens, but allows no connection. */
  boolean isShutOut() {
    return isShutOut;
  }

  /** For any thread: returns how many a kind may have without borrowing. */
  int ofOneKind() {
    int all = capacity;
    return all - all / RESERVED_PART;
  }

  /** For any thread. */
  CallDebt debtOf(SendBudget kind, Clock clock) {
    return debts.computeIfAbsent(kind, _ -> new CallDebt(destination, this, clock.nanos()));
  }

  void checkAtRest() {
    debts.values().forEach(CallDebt::checkAtRest);
  }

  /** After a round of takes: returns whether more connections would have let more calls start. */
  boolean lacksConnections() {
    return wasFull && hasFewConnections();
  }

  void add(PendingCall call, long nowNanos) {
    kindOf(call, nowNanos).add(call);
  }

  void addAhead(PendingCall call, long nowNanos) {
    kindOf(call, nowNanos).urgent.add(call);
  }

  void addFirst(PendingCall call) {
    ordered.add(call);
  }

  boolean hasWaiting() {
    for (KindQueues kind : kinds.values()) {
      if (!kind.isEmpty()) {
        return true;
      }
    }
    return !ordered.isEmpty();
  }

  /** Gives a slot to the call whose turn it is, or returns null if the limits let none start. */
  @Nullable Slot take(long nowNanos) {
    wasFull = inFlight >= capacity;
    if (wasFull) {
      return null;
    } else if (ordered.hasNext()) {
      PendingCall call = ordered.take();
      return occupy(call, kindOf(call, nowNanos), ordered);
    }
    // With equal turns, a kind whose attempts take far longer would end up with most of the slots.
    Slot slot = takeInTurn(false, nowNanos);
    return slot != null ? slot : takeInTurn(true, nowNanos);
  }

  private @Nullable Slot takeInTurn(boolean hasMostSlots, long nowNanos) {
    for (var entry : kinds.entrySet()) {
      KindQueues kind = entry.getValue();
      if (hasMostSlots != (kind.inFlight() > capacity / 2)) {
        continue;
      }
      CallQueue queue = kind.next(it -> findsSlot(kind, it, nowNanos), nowNanos);
      if (queue != null) {
        kinds.putLast(entry.getKey(), kind);
        return occupy(queue.take(), kind, queue);
      }
    }
    return null;
  }

  void giveBack(Slot slot) {
    inFlight--;
    slot.from.addInFlight(slot.call, -1);
  }

  void review(BiConsumer<Caller, List<PendingCall>> giveBack, long nowNanos) {
    kinds.values().forEach(kind -> kind.review(giveBack, nowNanos));
    hasCallersBehind = kinds.values().stream().anyMatch(kind -> kind.hasCallersBehind(nowNanos));
  }

  /** Forgets the waiting calls that are no longer wanted, or that {@code ends} has ended. */
  void purge(Predicate<PendingCall> ends) {
    kinds.values().forEach(kind -> kind.purge(ends));
  }

  private Slot occupy(PendingCall call, KindQueues kind, CallQueue from) {
    call.take();
    inFlight++;
    from.addInFlight(call, 1);
    return new Slot(call, kind, from, kind.inFlight());
  }

  private KindQueues kindOf(PendingCall call, long nowNanos) {
    return kinds.computeIfAbsent(
        call.caller().sendBudget(), _ -> new KindQueues(call.caller().debt(), nowNanos));
  }

  private boolean findsSlot(KindQueues kind, CallQueue queue, long nowNanos) {
    boolean found = hasSlot(kind, queue, nowNanos);
    wasFull |= !found;
    return found;
  }

  private boolean hasSlot(KindQueues kind, CallQueue queue, long nowNanos) {
    int slots = slotsOf(kind);
    if (kind.mustSpareSlots(ofOneKind(), nowNanos)) {
      return false;
    }
    // Urgent repeats may take half of what the others must leave to new calls.
    int reserve = queue == kind.urgent ? slots / RESERVED_PART / 2 : slots / RESERVED_PART;
    int repeats = kind.inFlight() - kind.newCalls.inFlight();
    int untriedMax = Math.ceilDiv(capacity, hasCallersBehind ? TRICKLE_PART : RESERVED_PART);
    boolean hasItsShare =
        repeats >= BACKLOG_SLOTS_ASSURED || (queue == kind.stale && queue.inFlight() >= untriedMax);
    if (hasItsShare && !queue.isAssured(queue.peek().caller()) && hasNewCalls()) {
      return false;
    }
    return (kind.inFlight() < slots || mayBorrow(kind, nowNanos))
        && (queue == kind.newCalls || repeats < slots - reserve);
  }

  /**
   * Where connections are few, their reserve is often all that can work off a crowd. That of the
   * concurrency is never lent, since calls that hang would keep it until their time-outs.
   */
  private boolean mayBorrow(KindQueues kind, long nowNanos) {
    return capacity - inFlight > NEVER_LENT
        && kind.inFlight() < concurrency - concurrency / RESERVED_PART
        && kind.isAnswering(nowNanos);
  }

  private boolean hasNewCalls() {
    for (KindQueues kind : kinds.values()) {
      if (!kind.isUnanswered() && !kind.newCalls.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * A kind that gets hardly any answers may hold only half of the slots that the others leave. Even
   * the only kind so far leaves a reserve, since a new owner has yet to see the others, and half
   * where connections are few.
   */
  private int slotsOf(KindQueues kind) {
    int left = capacity - inFlight + kind.inFlight();
    return (kind.isUnanswered() || kind.mostlyHangs()) && (kinds.size() > 1 || hasFewConnections())
        ? Math.ceilDiv(left, 2)
        : ofOneKind();
  }
}
