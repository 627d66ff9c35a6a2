package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import java.util.Arrays;

/**
 * Fetches the memory of a busy object's next few turns. An event comes from another core, and what
 * an answer reads has left the caches, so a turn would wait for memory a dozen times in a row.
 * Loads that do not depend on each other take together about as long as one does alone. So this
 * goes through the events once for each step away from them, in loops that do little else.
 *
 * <p>It changes nothing that a turn can see. See journal/fetching-ahead.md. For the worker only.
 */
final class Lookahead {
  /** How many steps lead from an event to the farthest of its parts. */
  static final int DEPTHS = 5;

  private static final int EVENTS_MIN = 3;
  private static final int EVENTS_MAX = 32;
  private static final int PARTS_PER_EVENT_MAX = 6;

  private final Mailbox mailbox;
  private final ObjectState state;

  // How many of each queue's next events have been fetched. A wrong count costs only time.
  private int arrivals;
  private int internal;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("unused")
  private int touched;

  Lookahead(Mailbox mailbox, ObjectState state) {
    this.mailbox = mailbox;
    this.state = state;
  }

  /** Comes before the turn of an entry that has just been taken. */
  void before(MailboxEntry entry) {
    if (entry.queues) {
      arrivals = (arrivals > 0 ? arrivals : fetchFrom(entry)) - 1;
    } else if (entry.source == MailboxEntry.Source.MAILBOX_SENDER) {
      internal = (internal > 0 ? internal : fetchFrom(entry)) - 1;
    }
  }

  /** Returns how many events it has dealt with, which is at least the first. */
  private int fetchFrom(MailboxEntry first) {
    MailboxEntry[] entries = mailbox.upcoming(first, EVENTS_MIN, EVENTS_MAX);
    if (entries.length == 0) {
      return 1;
    }
    var parts = new Parts(PARTS_PER_EVENT_MAX * entries.length);
    for (MailboxEntry entry : entries) {
      parts.add(entry.event);
    }
    int sum = parts.fetch();
    for (int depth = 0; depth < DEPTHS; depth++) {
      for (MailboxEntry entry : entries) {
        entry.event.listParts(depth, parts);
      }
      sum += parts.fetch();
    }
    touched = sum;
    var rows = new Key[entries.length];
    var timers = new long[entries.length];
    int rowCount = 0;
    int timerCount = 0;
    for (MailboxEntry entry : entries) {
      Key row = entry.event.likelyRow();
      long timer = entry.event.likelyTimer();
      if (row != null) {
        rows[rowCount++] = row;
      }
      if (timer != 0) {
        timers[timerCount++] = timer;
      }
    }
    state.prefetch(rows, rowCount);
    state.prefetchTimers(Arrays.copyOf(timers, timerCount));
    return entries.length;
  }
}
