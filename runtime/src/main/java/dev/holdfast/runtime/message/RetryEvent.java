package dev.holdfast.runtime.message;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;

/** Handles a pair's parked messages, one a turn, until there are none or one throws. */
public record RetryEvent(ObjectHost host, ObjectAddress receiver, ObjectAddress sender)
    implements Event {

  /** Gives the receiver this event. */
  public void start() {
    host.deliver(receiver, this);
  }

  @Override
  public void run(Turn turn) {
    var inbox = new Inbox(turn, sender);
    if (inbox.hasParked()) {
      inbox.unpark();
      turn.emit(this::start);
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    new Inbox(turn, sender).stillFailing(failure);
  }
}
