package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.object.turn.Mailbox.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The senders' side of a {@link Mailbox}, which the worker empties all at once. It is apart so that
 * senders and the worker share no lock or cache line for each mailbox entry. Any thread may use it.
 */
final class Intake {
  private List<MailboxEntry> entries = List.of();

  /** Whether anything has been posted, if only a wake-up, since the worker last looked. */
  private volatile boolean hasNews;

  /** Whether the worker that has been sent for will find only events that can wait. */
  private volatile boolean canWait;

  private boolean attended;
  private long attendedAtNanos;
  private boolean closed;

  synchronized Receipt add(MailboxEntry entry) {
    if (!closed) {
      append(entry);
    }
    return attend(entry.postedAtNanos, entry.event.canWait());
  }

  /** Adds events, and has a worker look for work even if there are none. */
  synchronized Receipt addAll(
      List<? extends Event> events, MailboxEntry.Source source, long nowNanos) {
    boolean allCanWait = !events.isEmpty();
    for (int i = 0; i < events.size() && !closed; i++) {
      allCanWait &= events.get(i).canWait();
      append(new MailboxEntry(events.get(i), source, nowNanos));
    }
    return attend(nowNanos, allCanWait);
  }

  boolean canWait() {
    return canWait;
  }

  boolean hasNews() {
    return hasNews;
  }

  /**
   * Takes out all mailbox entries for the worker, which will then ask its event source for work
   * too.
   */
  synchronized List<MailboxEntry> takeNews() {
    hasNews = false;
    setCanWait(false);
    return takeEntries();
  }

  /** Takes out all mailbox entries, but the worker must still look before it leaves. */
  synchronized List<MailboxEntry> takeEntries() {
    List<MailboxEntry> all = entries;
    entries = List.of();
    return all;
  }

  /** Lets the worker go unless there is news, and says which. */
  synchronized boolean leave() {
    attended = hasNews && !closed;
    return !attended;
  }

  /** Returns whether a worker is at work, or has been sent for. */
  synchronized boolean isAttended() {
    return attended;
  }

  /** Returns for how long that has been so. */
  synchronized long attendedNanos(long nowNanos) {
    return attended ? nowNanos - attendedAtNanos : 0;
  }

  /** Closes it if no worker has been sent for and a test passes, with no post between the two. */
  synchronized boolean closeIfUnattendedAnd(BooleanSupplier test) {
    closed |= !attended && test.getAsBoolean();
    return closed;
  }

  synchronized void close() {
    closed = true;
  }

  private void setCanWait(boolean now) {
    if (canWait != now) {
      canWait = now;
    }
  }

  private void append(MailboxEntry entry) {
    if (entries.isEmpty()) {
      entries = new ArrayList<>(4);
    }
    entries.add(entry);
  }

  private Receipt attend(long nowNanos, boolean newsCanWait) {
    if (closed) {
      return Receipt.ABANDON;
    }
    if (!hasNews) {
      hasNews = true;
    }
    setCanWait(newsCanWait && (canWait || !attended));
    if (attended) {
      return Receipt.NOTHING;
    }
    attended = true;
    attendedAtNanos = nowNanos;
    return Receipt.SEND_WORKER;
  }
}
