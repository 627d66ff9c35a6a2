package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.turn.Mailbox.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The senders' side of a {@link Mailbox}, which the worker empties all at once. It is apart so that
 * senders and the worker share no lock or cache line for each letter. Any thread may use it.
 */
final class Intake {
  private List<Letter> letters = List.of();

  /** Whether anything has been posted, if only a wake-up, since the worker last looked. */
  private volatile boolean hasNews;

  /** Whether the worker that has been sent for will find only events that can wait. */
  private volatile boolean canWait;

  private boolean attended;
  private long attendedAtNanos;
  private long earlierBusyNanos;
  private boolean closed;

  synchronized Receipt add(Letter letter) {
    if (!closed) {
      append(letter);
    }
    return attend(letter.postedAtNanos, letter.event.canWait());
  }

  /** Adds events, and has a worker look for work even if there are none. */
  synchronized Receipt addAll(List<? extends Event> events, Letter.Source source, long nowNanos) {
    boolean allCanWait = !events.isEmpty();
    for (int i = 0; i < events.size() && !closed; i++) {
      allCanWait &= events.get(i).canWait();
      append(new Letter(events.get(i), source, nowNanos));
    }
    return attend(nowNanos, allCanWait);
  }

  boolean canWait() {
    return canWait;
  }

  boolean hasNews() {
    return hasNews;
  }

  /** Takes out all letters for the worker, which will then ask its companion for work too. */
  synchronized List<Letter> takeNews() {
    hasNews = false;
    setCanWait(false);
    return takeLetters();
  }

  /** Takes out all letters, but the worker must still look before it leaves. */
  synchronized List<Letter> takeLetters() {
    List<Letter> all = letters;
    letters = List.of();
    return all;
  }

  /** Lets the worker go unless there is news, and says which. */
  synchronized boolean leave(long nowNanos) {
    attended = hasNews && !closed;
    earlierBusyNanos += attended ? 0 : Math.max(0, nowNanos - attendedAtNanos);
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

  /** Returns for how long it has been attended in all. */
  synchronized long busyNanos(long nowNanos) {
    return earlierBusyNanos + attendedNanos(nowNanos);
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

  private void append(Letter letter) {
    if (letters.isEmpty()) {
      letters = new ArrayList<>(4);
    }
    letters.add(letter);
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
