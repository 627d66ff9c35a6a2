package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns of one object that ran back to back. They share one section of the log, and pass the gate
 * together. The worker fills a batch under its {@link Batcher}'s lock, and once it is sealed only
 * the loop uses it.
 */
final class Batch {
  /** An arrival that the worker turned away. It reveals nothing, and so waits at no gate. */
  record Refused(MailboxEntry entry, Refusal reason) {}

  /** One for each turn. */
  final List<MailboxEntry> entries = new ArrayList<>(4);

  final List<Refused> refused = new ArrayList<>(0);
  final Outputs outputs = new Outputs();
  final long openedAtNanos;

  /** What the turns wrote, until it is in the log. */
  byte @Nullable [] section;

  /** G3: whether a turn has an output and wrote nothing. */
  boolean needsRound;

  /** The longest that any of its turns has waited in the mailbox. */
  long waitedNanos;

  /** Whether the worker is what holds the object back, so that the loop does what it can for it. */
  boolean isBehind;

  int writingTurns;
  int applicationTurns;
  int failedTurns;
  int queuedArrivals;
  long arrivalBytes;
  long resultBytes;

  // What the loop must know of the activation, as it was after the last turn. If the loop had to
  // seal the batch, it is as of the first, and the worker will seal another before it leaves.
  long objectBytes;
  long instanceBytes;
  long filterBytes;
  boolean pinned;

  // What the batch waits for at the gate. No log reaches this position before it is given its own.
  long position = Long.MAX_VALUE;
  long round;
  boolean awaitsFormerOwners;
  boolean awaited;

  Batch(long openedAtNanos) {
    this.openedAtNanos = openedAtNanos;
  }

  void add(MailboxEntry entry, Outputs emitted, boolean wrote, boolean failed) {
    if (entry.source != MailboxEntry.Source.BOOKKEEPING) {
      entries.add(entry);
      waitedNanos = Math.max(waitedNanos, entry.beganAtNanos - entry.postedAtNanos);
      writingTurns += wrote ? 1 : 0;
    }
    needsRound |= !wrote && emitted.mayRevealReads();
    emitted.moveTo(outputs);
    failedTurns += failed ? 1 : 0;
    queuedArrivals += entry.queues ? 1 : 0;
    arrivalBytes += entry.weightBytes;
  }
}
