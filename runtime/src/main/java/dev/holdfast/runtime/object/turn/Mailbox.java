package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The input gate: events wait here, and one worker at a time takes them one at a time. Any thread
 * may use it. Senders meet only its {@link Intake}, so that its own lock stays on the worker's
 * core.
 *
 * <p>Somebody is waiting for each arrival, so internal events that can wait, such as answers, stand
 * back for a moment. That carries an object through a stall with half of the work to catch up on.
 * After that the two share the time equally, though timers have a head start. They do not share the
 * turns, since one slow read may take as long as a thousand timers. An internal event that has run
 * out of {@linkplain #PATIENCE_MILLIS patience} goes first regardless, or an overloaded object
 * would take on work faster than it finished it.
 *
 * <p>Urgent arrivals go before both, for as long as they take no more than half of the time.
 */
final class Mailbox {
  /** An internal event that can wait claims its share of the time once it is this old. */
  private static final long STAND_BACK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An arrival passes no internal event that was this old when it came. */
  static final long PATIENCE_MILLIS = 250;

  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);

  /** A longer internal turn was probably a stall, for which the others should not pay. */
  private static final long INTERNAL_LEAD_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(10);

  /** How far timers, and events that cannot wait, may get ahead of their half of the time. */
  private static final long HEAD_START_NANOS = PATIENCE_NANOS;

  /** How far urgent arrivals may get ahead of their half of the time. */
  private static final long URGENT_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long URGENT_LEAD_NANOS_MAX = TimeUnit.SECONDS.toNanos(1);

  /** While arrivals wait, the worker empties the intake only this often. */
  private static final long INTAKE_INTERVAL_NANOS = 200_000;

  private static final int PLACES_KEPT_MAX = 256;
  private static final MailboxEntry[] NO_ENTRIES = {};

  /** What a sender must do next. */
  enum Receipt {
    NOTHING,
    SEND_WORKER,
    /** The activation has ended, and the mailbox entries were not taken. */
    ABANDON
  }

  final Intake intake;

  private ArrayDeque<MailboxEntry> urgent = new ArrayDeque<>(0);
  private ArrayDeque<MailboxEntry> internal = new ArrayDeque<>(0);
  private ArrayDeque<MailboxEntry> arrivals = new ArrayDeque<>(2);

  /** Whether a queue has grown, so that all are made anew once they are empty. */
  private boolean hasGrown;

  /** An internal event that was taken and put back. Nothing may run before it. */
  private @Nullable MailboxEntry first;

  /** The mailbox entry that was taken last, unless it was put back. */
  private @Nullable MailboxEntry taken;

  /** How many of the first internal events cannot wait, or are ahead of one that cannot. */
  private int hurried;

  /** How much more time urgent arrivals have lately taken than all other events. */
  private long urgentLeadNanos;

  /** How much more time internal events have taken than the arrivals that waited for them. */
  private long internalLeadNanos;

  private long takenAtNanos;
  private boolean hasTaken;
  private boolean tookHurried;
  private long intakeDueAtNanos;
  private boolean closed;

  Mailbox(Intake intake) {
    this.intake = intake;
  }

  /** Returns the next mailbox entry, if there is one. */
  synchronized @Nullable MailboxEntry take(long nowNanos) {
    if ((taken == null || arrivals.isEmpty() || nowNanos - intakeDueAtNanos >= 0)
        && intake.hasNews()) {
      intakeDueAtNanos = nowNanos + INTAKE_INTERVAL_NANOS;
      sort(intake.takeNews());
    }
    chargeLastTurn(nowNanos);
    if (first != null) {
      taken = first;
      first = null;
    } else if (arrivals.isEmpty() || urgentGoesFirst() || internalGoesBefore(arrivals.element())) {
      takeOther();
    } else {
      taken = arrivals.remove();
    }
    if (taken == null && hasGrown) {
      hasGrown = false;
      urgent = new ArrayDeque<>(urgent);
      internal = new ArrayDeque<>(internal);
      arrivals = new ArrayDeque<>(arrivals);
    }
    return taken;
  }

  /** Returns the next mailbox entry that is not in the queue of arrivals, if there is one. */
  synchronized @Nullable MailboxEntry takePastArrivals() {
    sort(intake.takeEntries());
    takeOther();
    return taken;
  }

  private void takeOther() {
    if (internal.isEmpty() || urgentGoesFirst()) {
      taken = urgent.poll();
    } else {
      tookHurried = hurried > 0;
      hurried = Math.max(0, hurried - 1);
      taken = internal.remove();
    }
  }

  /**
   * For the worker: returns an entry that it has just taken and those that follow in its queue, or
   * none if they are too few.
   */
  synchronized MailboxEntry[] upcoming(MailboxEntry entry, int least, int most) {
    ArrayDeque<MailboxEntry> queue = entry.queues ? arrivals : internal;
    if (queue.size() + 1 < least) {
      return NO_ENTRIES;
    }
    var entries = new MailboxEntry[Math.min(most, queue.size() + 1)];
    Iterator<MailboxEntry> rest = queue.iterator();
    entries[0] = entry;
    for (int i = 1; i < entries.length; i++) {
      entries[i] = rest.next();
    }
    return entries;
  }

  /** For the worker: returns whether internal events have had no more than their half. */
  boolean favoursInternal() {
    return internalLeadNanos <= 0;
  }

  /** For the worker: returns whether timers have yet to use up their head start. */
  boolean favoursTimers() {
    return internalLeadNanos < HEAD_START_NANOS;
  }

  /**
   * Notes that the worker runs an event of its event source's, and returns the mailbox entry for
   * that.
   */
  synchronized MailboxEntry takeOwn(Event event, boolean isTimer, long nowNanos) {
    tookHurried = isTimer;
    taken = new MailboxEntry(event, MailboxEntry.Source.INTERNAL, nowNanos);
    return taken;
  }

  /** Makes a mailbox entry whose turn has not been committed the first of its kind again. */
  synchronized void putBack(MailboxEntry entry) {
    taken = null;
    if (closed) {
      return;
    }
    if (entry.arrival != null) {
      (entry.queues ? arrivals : urgent).addFirst(entry);
    } else {
      first = entry;
    }
  }

  /** Takes out the arrivals that must be refused. */
  synchronized List<MailboxEntry> takeArrivals(Predicate<MailboxEntry> isRefused) {
    sort(intake.takeEntries());
    var old = new ArrayList<MailboxEntry>();
    for (ArrayDeque<MailboxEntry> queue : List.of(urgent, arrivals)) {
      queue.removeIf(entry -> isRefused.test(entry) && old.add(entry));
    }
    return old;
  }

  /** Returns whether the first arrival is one that does not wait for such room. */
  synchronized boolean hasArrivalToRefuse(Refusal reason) {
    sort(intake.takeEntries());
    return !arrivals.isEmpty() && arrivals.element().isRefusedFor(reason);
  }

  /** Returns the mailbox entry whose turn is running, or is about to. */
  synchronized @Nullable MailboxEntry current() {
    return taken == null || taken.ended ? null : taken;
  }

  synchronized boolean isIdle() {
    return !intake.isAttended() && arrivals.isEmpty();
  }

  synchronized boolean hasArrivals() {
    sort(intake.takeEntries());
    return !arrivals.isEmpty();
  }

  /** Returns for how long no mailbox entry has been taken, though the object has work. */
  synchronized long stalledNanos(long nowNanos) {
    long attendedNanos = intake.attendedNanos(nowNanos);
    return hasTaken ? Math.min(attendedNanos, nowNanos - takenAtNanos) : attendedNanos;
  }

  /** Closes the mailbox if it is idle and a further test passes, with no post between the two. */
  synchronized boolean closeIfIdleAnd(BooleanSupplier test) {
    closed |= arrivals.isEmpty() && intake.closeIfUnattendedAnd(test);
    return closed;
  }

  /**
   * Takes no more mailbox entries, and returns those that it has, beginning with the one taken
   * last.
   */
  synchronized List<MailboxEntry> close() {
    closed = true;
    intake.close();
    sort(intake.takeEntries());
    var all = new ArrayList<MailboxEntry>();
    MailboxEntry foremost = first != null ? first : taken;
    if (foremost != null) {
      all.add(foremost);
    }
    first = null;
    for (ArrayDeque<MailboxEntry> queue : List.of(urgent, internal, arrivals)) {
      all.addAll(queue);
      queue.clear();
    }
    return all;
  }

  private void sort(List<MailboxEntry> news) {
    for (int i = 0; i < news.size(); i++) {
      MailboxEntry entry = news.get(i);
      if (entry.arrival != null) {
        (entry.queues ? arrivals : urgent).add(entry);
      } else {
        internal.add(entry);
        boolean canWait =
            entry.source == MailboxEntry.Source.MAILBOX_SENDER || entry.event.canWait();
        hurried = canWait ? hurried : internal.size();
      }
    }
    hasGrown |= urgent.size() + internal.size() + arrivals.size() > PLACES_KEPT_MAX;
  }

  private boolean urgentGoesFirst() {
    return !urgent.isEmpty() && urgentLeadNanos < URGENT_SLACK_NANOS;
  }

  private boolean internalGoesBefore(MailboxEntry arrival) {
    if (internal.isEmpty()) {
      return false;
    }
    long postedAtNanos = internal.element().postedAtNanos;
    boolean canWait = hurried == 0;
    return arrival.postedAtNanos - postedAtNanos >= (canWait ? PATIENCE_NANOS : 0)
        || (canWait
            ? favoursInternal() && takenAtNanos - postedAtNanos >= STAND_BACK_NANOS
            : favoursTimers());
  }

  /** This is deficit round robin: a side that had nothing to run saves up no time. */
  private void chargeLastTurn(long nowNanos) {
    long nanos = taken == null ? 0 : nowNanos - takenAtNanos;
    takenAtNanos = nowNanos;
    hasTaken = true;
    boolean wasQueued = taken != null && taken.queues;
    boolean wasUrgent = taken != null && !wasQueued && taken.arrival != null;
    urgentLeadNanos =
        Math.clamp(urgentLeadNanos + (wasUrgent ? nanos : -nanos), 0, URGENT_LEAD_NANOS_MAX);
    if (arrivals.isEmpty()) {
      internalLeadNanos = 0;
    } else if (wasQueued) {
      internalLeadNanos = Math.max(0, internalLeadNanos) - Math.min(nanos, PATIENCE_NANOS);
    } else if (!wasUrgent) {
      long leadMax =
          tookHurried ? HEAD_START_NANOS : Math.max(internalLeadNanos, INTERNAL_LEAD_NANOS_MAX);
      internalLeadNanos = Math.min(internalLeadNanos + nanos, leadMax);
    }
  }
}
