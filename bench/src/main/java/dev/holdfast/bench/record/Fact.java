package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;

/**
 * Something that a buyer, a watcher or the provider was told about a show, to be held against the
 * show's history afterwards. A {@code hold} or a {@code key} is the hash of that string, {@code
 * seats} is a {@link Block} and {@code buyer} a {@link Buyer}.
 */
public sealed interface Fact {
  /** A 201. */
  record Granted(long version, long buyer, long seats, long hold) implements Fact {}

  /** A request for a hold that was sent and never answered, so that the hold may exist. */
  record Unanswered(long buyer) implements Fact {}

  /** A release that was sent, whatever came of it. */
  record ReleaseSent(long heldAt) implements Fact {}

  /** A hold's record, from a read or a release. A time that was null is 0. */
  record HoldRead(long version, long heldAt, long paidAt, long endedAt, long state)
      implements Fact {}

  record Charge(long version, long buyer, long seats, long hold, long key) implements Fact {}

  /**
   * An attempt at the charge of the hold made at a version: when it came, and by when its answer
   * had left. The status is 0 if its connection or stream had closed by then.
   */
  record Attempt(long version, long cameMicros, long endedMicros, long status) implements Fact {}

  /** Something that may put charges in doubt. The provider's are filed under the first date. */
  sealed interface Mishap extends Fact {}

  /** The show's epoch changed between two times. */
  record NewEpoch(long fromMicros, long toMicros) implements Mishap {}

  /** The provider closed its connections as it went down. */
  record Outage(long atMicros) implements Mishap {}

  /** The provider closed a new connection unread, because it had too many. */
  record TurnedAway(long atMicros) implements Mishap {}

  /**
   * When a charge reached the provider's socket, if the provider never read it, or first did so
   * more than a hold's time after its buyer was due.
   */
  record LateCharge(long version, long cameMicros) implements Fact {}

  /** No charge could be made between two times, for want of the provider or of a majority. */
  record Standstill(long fromMicros, long toMicros) implements Fact {}

  record Refund(long version, long hold, long key) implements Fact {}

  /** A version was the show's at some moment between two times. The first is 0 if it is unknown. */
  record Moment(long version, long fromMicros, long toMicros) implements Fact {}

  /** A page of the listing, with the {@link Digests digest} of its records. */
  record PageRead(long version, long after, long holds, long digest) implements Fact {}

  /** An account's tickets, with their {@link Digests digest}. It is filed under the first date. */
  record AccountRead(long account, long tickets, long digest, long sentMicros) implements Fact {}

  /** So many watchers went from one version to another in the millisecond before a time. */
  record Arrival(long version, long from, long atMicros, long watchers) implements Fact {}

  /** A fact about the seats at one version, which takes a replay to check. */
  sealed interface Sighting extends Fact {
    long version();
  }

  /** A 409. */
  record Taken(long version, long seats) implements Sighting {}

  record SeatRead(long version, long seat, long state, long hold) implements Sighting {}

  record CountsRead(long version, long free, long held, long sold) implements Sighting {}

  /** The digest of a watcher's whole map after a message. */
  record MapSeen(long version, long digest) implements Sighting {}
}
