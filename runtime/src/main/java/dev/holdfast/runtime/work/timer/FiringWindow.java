package dev.holdfast.runtime.work.timer;

import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.MailboxSender;
import dev.holdfast.runtime.queue.SystemEvent;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds how many of one object's timers have fired and still wait at the gate. A storm of them
 * would otherwise take all of the object's room there, and a lost log would undo them all.
 */
final class FiringWindow {
  private static final int FIRINGS_PER_MARK = 1000;
  private static final int MARKS_MAX = 8;

  private final MailboxSender mailboxSender;

  /** The marks that are behind the gate. The worker adds them, and the loop takes them away. */
  private final AtomicInteger marks = new AtomicInteger();

  private int firings;

  FiringWindow(MailboxSender mailboxSender) {
    this.mailboxSender = mailboxSender;
  }

  /** If it is full, the object will be woken once it no longer is. */
  boolean isFull() {
    return marks.get() >= MARKS_MAX;
  }

  /** Returns the firing, or else the turn that must first send a mark after the earlier ones. */
  Event next(Firing firing) {
    if (firings++ < FIRINGS_PER_MARK) {
      return firing;
    }
    firings = 0;
    marks.incrementAndGet();
    return (SystemEvent) turn -> turn.emit(this::onReleased);
  }

  private void onReleased() {
    marks.decrementAndGet();
    mailboxSender.wake();
  }
}
