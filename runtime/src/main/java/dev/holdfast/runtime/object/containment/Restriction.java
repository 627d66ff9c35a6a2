package dev.holdfast.runtime.object.containment;

import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What stops an object from simply running its events. Most objects have none.
 *
 * @param event the event that is to blame, or {@link Label#NONE}
 * @param deaths how many owners are known to have run out of heap while they ran that event
 * @param lostOwners the latest owners that were lost while they ran it alone, and have not said why
 * @param sharedOwners the same, for those that ran it beside other turns. However many of these ran
 *     out of heap, they count only as the first death.
 */
record Restriction(
    State state, Label event, int deaths, List<Peer> lostOwners, List<Peer> sharedOwners) {
  private static final int LOST_OWNERS_MAX = 4;

  /** Stored by position. */
  enum State {
    /** An owner was lost during the event, so its next run is a {@linkplain Trials trial}. */
    SUSPECT,
    /** Two owners ran out of heap during the event. All the object's events are parked. */
    QUARANTINED,
    /** An operator has stopped the object. All its events are parked. */
    SUSPENDED,
    /** An operator has dropped the event. If it comes again, it is parked. */
    DROPPED,
    /** Its owner has stopped the object for a few seconds. All its events are parked. */
    BRIEFLY_SUSPENDED,
    /** A suspect whose trial was one of several. If a heap has run out, the next waits its turn. */
    CROWDED_SUSPECT,
    /** The same, but its trial had kept others waiting for long, so they go first. */
    SLOW_SUSPECT
  }

  Restriction(State state, Label event) {
    this(state, event, 0, List.of(), List.of());
  }

  static Restriction decode(byte[] stored) {
    var in = new Decoder(stored);
    return new Restriction(
        in.choice(State.values()),
        Label.read(in),
        in.count(),
        in.list(Peer::read),
        in.list(Peer::read));
  }

  byte[] encode() {
    return event
        .write(new Encoder().choice(state))
        .number(deaths)
        .list(lostOwners, Peer::write)
        .list(sharedOwners, Peer::write)
        .toBytes();
  }

  Restriction in(State other) {
    return new Restriction(other, event, deaths, List.of(), List.of());
  }

  /** Returns what the next owner shall find if {@code owner} is lost while it runs {@code next}. */
  Restriction ifLostDuring(Label next, Peer owner, Company company) {
    if (company == Company.ALONE) {
      return new Restriction(State.SUSPECT, next, deaths, with(lostOwners, owner), sharedOwners);
    }
    State suspect =
        switch (company) {
          case ANY, ALONE -> State.SUSPECT;
          case OTHER_TRIALS -> State.CROWDED_SUSPECT;
          case OUTLASTED -> State.SLOW_SUSPECT;
        };
    return new Restriction(suspect, next, deaths, lostOwners, with(sharedOwners, owner));
  }

  /** Counts the lost owners that ran out of heap, and forgets those that did not. */
  Restriction given(Function<Peer, Fate> fates) {
    int first =
        Math.max(deaths, Math.min(1, whose(sharedOwners, fates, Fate.OUT_OF_MEMORY).size()));
    int alone = whose(lostOwners, fates, Fate.OUT_OF_MEMORY).size();
    List<Peer> silent = whose(lostOwners, fates, Fate.UNKNOWN);
    List<Peer> silentShared = whose(sharedOwners, fates, Fate.UNKNOWN);
    if (first == 0 && alone > 0 && !silentShared.isEmpty()) {
      // Owners come back in any order. One that speaks late may still have been the first to die.
      return new Restriction(state, event, alone, with(silent, silentShared.getLast()), List.of());
    }
    return new Restriction(state, event, first + alone, silent, silentShared);
  }

  boolean awaitsFates() {
    return !lostOwners.isEmpty() || !sharedOwners.isEmpty();
  }

  boolean suspects(Label label) {
    return !stopsObject() && state != State.DROPPED && event.equals(label);
  }

  boolean stopsObject() {
    return state == State.QUARANTINED
        || state == State.SUSPENDED
        || state == State.BRIEFLY_SUSPENDED;
  }

  boolean parks(Label label) {
    return !label.equals(Label.NONE)
        && (stopsObject() || (state == State.DROPPED && event.equals(label)));
  }

  /** Returns why an event was parked, for an operator. */
  String reason() {
    return switch (state) {
      case QUARANTINED -> "Its object was quarantined.";
      case SUSPENDED, BRIEFLY_SUSPENDED -> "Its object was suspended.";
      case SUSPECT, CROWDED_SUSPECT, SLOW_SUSPECT, DROPPED ->
          "It came again after it had been dropped.";
    };
  }

  private static List<Peer> with(List<Peer> earlier, Peer owner) {
    var owners = new ArrayList<>(earlier);
    owners.remove(owner);
    owners.add(owner);
    if (owners.size() > LOST_OWNERS_MAX) {
      owners.removeFirst();
    }
    return owners;
  }

  private static List<Peer> whose(List<Peer> owners, Function<Peer, Fate> fates, Fate fate) {
    return owners.stream().filter(it -> fates.apply(it) == fate).toList();
  }
}
