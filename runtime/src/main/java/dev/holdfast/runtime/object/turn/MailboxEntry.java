package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.object.containment.Supervised;
import dev.holdfast.runtime.port.Refusal;
import org.jspecify.annotations.Nullable;

/** An event on its way through an activation, from the mailbox to the gate. */
final class MailboxEntry implements Supervised.Work {
  /** Where an event came from, which decides what becomes of it if its activation ends first. */
  enum Source {
    /** It is addressed to the object, so another activation can take it over. */
    LOOP,
    /** It is addressed to this activation, and its sender must hear if it is abandoned. */
    MAILBOX_SENDER,
    /** It was made from the object's rows, where the next activation finds it again. */
    INTERNAL,
    /** It only writes on behalf of other turns, and is not counted as one. */
    BOOKKEEPING
  }

  final Event event;

  /** The same event, if it is from outside. */
  final @Nullable ExternalEvent arrival;

  final Source source;
  final long postedAtNanos;

  /** What it is charged. Internal events are bounded where they come from, and weigh nothing. */
  final int weightBytes;

  /** Whether it is an arrival that takes its place in the object's queue. */
  final boolean queues;

  private final boolean isRead;

  // The worker sets these, and the loop reads them once it has the mailbox entry's batch.
  long beganAtNanos;
  long endedAtNanos;

  /** Whether a batch has it. It is set under the {@link Batcher}'s lock. */
  volatile boolean ended;

  MailboxEntry(Event event, Source source, long postedAtNanos) {
    this.event = event;
    this.source = source;
    this.postedAtNanos = postedAtNanos;
    beganAtNanos = postedAtNanos;
    arrival = event instanceof ExternalEvent external ? external : null;
    weightBytes = arrival == null ? 0 : arrival.weightBytes();
    isRead = arrival != null && arrival.isRead();
    queues = arrival != null && !arrival.isUrgent();
  }

  boolean mayWrite() {
    return !isRead;
  }

  /** Returns false if it waits instead, as internal events do, and reads do for a full log. */
  boolean isRefusedFor(Refusal reason) {
    return arrival != null && (reason != Refusal.LOG_FULL || !isRead);
  }

  @Override
  public Label label() {
    return event.label();
  }

  @Override
  public int weightBytes() {
    return weightBytes;
  }

  @Override
  public boolean hasEnded() {
    return ended;
  }
}
