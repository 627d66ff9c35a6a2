package dev.holdfast.runtime.message;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.forward.MessageNumber;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.index.Backoff;
import dev.holdfast.runtime.index.Overflow;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.Iterator;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One pair's open messages: many at a time while all goes well, and one at a time after a setback.
 * Those in memory are always the first. If more would keep other pairs out of the shard's window,
 * they overflow to disk, and are read back as fast as the receiver takes them. For the loop only.
 */
final class Conversation {
  private static final int IN_FLIGHT_MAX = 256;
  private static final int IN_FLIGHT_BYTES_MAX = 1 << 20;

  /** Beside those in flight, a pair that overflows keeps this part of the window. */
  private static final int WINDOW_SHARE = 64;

  /** However many pairs overflow, their shares together are no more than this part of it. */
  private static final int ALL_SHARES = 8;

  /** Each pair that overflows keeps a row in memory. More that are stuck are set aside together. */
  private static final int STUCK_OVERFLOWS_MAX = 16;

  /** Slow pairs that were set aside would be read over and over, so more of those may overflow. */
  private static final int SLOW_OVERFLOWS_MAX = 4096;

  private final MessageOutbox outbox;
  private final ObjectHost host;
  private final PagedIndex<Outgoing> index;
  private final Pair pair;
  private final TreeMap<MessageNumber, Outgoing> unsent = new TreeMap<>();
  private final TreeMap<MessageNumber, Outgoing> inFlight = new TreeMap<>();
  private final Overflow overflow = new Overflow();
  private long inFlightBytes;
  private MessageNumber lastAdded = MessageNumber.NONE;
  private int setbacks;
  private long progressAtNanos;
  private long resumeAtNanos;

  Conversation(MessageOutbox outbox, ObjectHost host, PagedIndex<Outgoing> index, Pair pair) {
    this.outbox = outbox;
    this.host = host;
    this.index = index;
    this.pair = pair;
    progressAtNanos = nanos();
  }

  void add(Outgoing message) {
    if (!isAheadOfOverflow(message)) {
      index.spill(message, overflow);
      return;
    }
    // Rows that were set aside have come back. If they inherited the back-off of the later rows
    // that failed without them, they would be set aside again before they were ever tried.
    if (!message.number().isAfter(lastAdded)) {
      setbacks = 0;
      progressAtNanos = nanos();
    }
    lastAdded = message.number();
    unsent.put(message.number(), message);
    outbox.stir(this);
  }

  void send() {
    while (!unsent.isEmpty()) {
      Outgoing first = unsent.firstEntry().getValue();
      if (first.isGone()) {
        unsent.pollFirstEntry();
      } else if (maySend() && !outbox.mayHaveSetAside(pair)) {
        unsent.pollFirstEntry();
        attempt(first);
      } else {
        return;
      }
    }
    if (mayReadBack()) {
      outbox.readBack(this);
    }
  }

  /**
   * Leaves on disk all of a pair that is stuck or slow, and what any other has beyond its share.
   */
  void makeWay() {
    if ((isStuck() && mayOverflow(STUCK_OVERFLOWS_MAX))
        || (isSlow() && mayOverflow(SLOW_OVERFLOWS_MAX))) {
      inFlight.values().forEach(message -> index.spill(message, overflow));
      unsent.values().forEach(message -> index.spill(message, overflow));
      unsent.clear();
      lastAdded = MessageNumber.NONE;
    } else if (unsent.size() > 1) {
      spillTail();
    }
  }

  /** Takes on the pair's rows from {@code first} to {@code last}, which a page has passed. */
  void leaveOnDisk(Key first, Key last) {
    index.leaveOnDisk(first, overflow);
    index.leaveOnDisk(last, overflow);
  }

  /** Whether all the pair's rows that the window has yet to reach would only be spilled. */
  boolean isOverflowing() {
    return !overflow.isEmpty() && index.hasReached(overflow.from());
  }

  Pair pair() {
    return pair;
  }

  Overflow overflow() {
    return overflow;
  }

  long readBackBytes() {
    return setbacks == 0 ? shareBytes() : 0;
  }

  boolean isStuck() {
    return nanos() - progressAtNanos > host.limits().burstNanos();
  }

  boolean isOver() {
    return inFlight.isEmpty() && unsent.isEmpty() && overflow.isEmpty();
  }

  /**
   * Whether much is queued at the receiver, and has been for long. One of a crowd that waits for
   * threads may look stuck too, but it takes a backlog to tell that from one message that hangs.
   */
  private boolean isSlow() {
    if (inFlight.size() < (isStuck() ? 2 : 1)
        || inFlightBytes <= index.bytesMax() / 2 / SLOW_OVERFLOWS_MAX) {
      return false;
    }
    Outgoing first = inFlight.firstEntry().getValue();
    return !first.isGone() && nanos() - first.sentAtNanos() > host.limits().burstNanos();
  }

  private boolean mayOverflow(int overflowsMax) {
    return !overflow.isEmpty() || index.overflowCount() < overflowsMax;
  }

  /** No earlier message of the pair is unsent or on disk, so any that is open is in flight. */
  private void attempt(Outgoing message) {
    Invariant.check(isAheadOfOverflow(message), "a message would pass one that is on disk");
    MessageNumber predecessor =
        Objects.requireNonNullElse(inFlight.lowerKey(message.number()), MessageNumber.NONE);
    inFlight.put(message.number(), message);
    inFlightBytes += message.weightBytes();
    message.sentAt(nanos());
    outbox.carry(new Errand.Delivery(message.envelope(), predecessor), end -> finish(message, end));
  }

  /** It spills nothing ahead of one that is in flight, which might fail and then pass it. */
  private void spillTail() {
    long leftBytes = shareBytes(); // Asked once: it may grow as rows leave.
    MessageNumber kept = inFlight.isEmpty() ? MessageNumber.NONE : inFlight.lastKey();
    Iterator<Outgoing> rest = unsent.tailMap(kept, false).values().iterator();
    while (rest.hasNext()) {
      Outgoing message = rest.next();
      if (leftBytes < 0) {
        index.spill(message, overflow);
        rest.remove();
        lastAdded = kept;
      } else {
        leftBytes -= message.weightBytes();
        kept = message.number();
      }
    }
  }

  /** The rows before the overflow must be in memory, and none in it may still be in flight. */
  boolean mayReadBack() {
    return !overflow.isEmpty()
        && (setbacks == 0 || maySend())
        && inFlightBytes <= equalPartBytes()
        && (inFlight.isEmpty() || isAheadOfOverflow(inFlight.lastEntry().getValue()))
        && index.hasReached(overflow.from().successor())
        && !outbox.mayHaveSetAside(pair);
  }

  private boolean isAheadOfOverflow(Outgoing message) {
    return overflow.isEmpty() || message.key().isBelow(overflow.from());
  }

  private boolean maySend() {
    return setbacks == 0
        ? inFlight.size() < IN_FLIGHT_MAX && inFlightBytes < IN_FLIGHT_BYTES_MAX
        : inFlight.isEmpty() && nanos() - resumeAtNanos >= 0;
  }

  private void finish(Outgoing message, Outcome outcome) {
    inFlight.remove(message.number(), message);
    inFlightBytes -= message.weightBytes();
    if (outcome == Outcome.Receipt.ACCEPTED) {
      outbox.onAccepted(message);
      setbacks = 0;
      progressAtNanos = nanos();
      outbox.stir(this);
      return;
    }
    if (!message.isGone()) {
      unsent.put(message.number(), message);
    }
    // All that was in flight behind a setback comes back too, and counts as the same one.
    if (setbacks == 0 || nanos() - resumeAtNanos >= 0) {
      resumeAtNanos = nanos() + Backoff.nanos(++setbacks, host.ports().random());
    }
  }

  private long shareBytes() {
    return Math.min(index.bytesMax() / WINDOW_SHARE, equalPartBytes());
  }

  private long equalPartBytes() {
    return index.bytesMax() / ALL_SHARES / Math.max(1, index.overflowCount());
  }

  private long nanos() {
    return host.ports().clock().nanos();
  }
}
