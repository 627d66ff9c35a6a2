package dev.holdfast.runtime.turn;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What stops an object from simply running its events. Most objects have none.
 *
 * @param event the event that is to blame, or {@link Label#NONE}
 * @param deaths how many owners have ended while they ran that event
 */
record Restriction(State state, Label event, int deaths) {
  /** Stored by position. */
  enum State {
    /** An owner ended during the event, so its next run is a {@linkplain Trials trial}. */
    SUSPECT,
    /** An owner ended during the trial too. All the object's events are parked. */
    QUARANTINED,
    /** An operator has stopped the object. All its events are parked. */
    SUSPENDED,
    /** An operator has dropped the event. If it comes again, it is parked. */
    DROPPED
  }

  static Restriction decode(byte[] stored) {
    var in = new Decoder(stored);
    return new Restriction(in.choice(State.values()), Label.read(in), in.count());
  }

  byte[] encode() {
    return event.write(new Encoder().choice(state)).number(deaths).toBytes();
  }

  Restriction in(State other) {
    return new Restriction(other, event, deaths);
  }

  boolean stopsObject() {
    return state == State.QUARANTINED || state == State.SUSPENDED;
  }

  boolean parks(Label label) {
    return !label.equals(Label.NONE)
        && (stopsObject() || (state == State.DROPPED && event.equals(label)));
  }

  /** Returns why an event was parked, for an operator. */
  String reason() {
    return switch (state) {
      case QUARANTINED -> "Its object was quarantined.";
      case SUSPENDED -> "Its object was suspended.";
      case SUSPECT, DROPPED -> "It came again after it had been dropped.";
    };
  }
}
