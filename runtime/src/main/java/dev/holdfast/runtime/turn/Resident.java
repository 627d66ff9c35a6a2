package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.ArrayList;

/**
 * The loop's side of an object in memory: it admits events, takes back the results of their turns,
 * and accounts for both. A worker calls only the methods that say so.
 */
final class Resident {
  /** The runtime's parts of an object, and ten or so declarations, as a heap histogram shows. */
  private static final int EMPTY_BYTES = 4096;

  private final ObjectHost host;
  private final ObjectAddress address;
  private final Residents node;
  private final RuntimePorts ports;
  private final Mailbox mailbox = new Mailbox();
  private final Backlog backlog;
  private final OutputGate gate;
  private final TurnRunner runner;

  private int unfinishedEvents;
  private long mailboxBytes;
  private long gateBytes;
  private long objectBytes;
  private long busyBytes;
  private long usedAtNanos;
  private long events;
  private volatile long foldedEntries;
  private volatile boolean gateFull;

  Resident(ObjectHost host, Residents node, Turn turn) {
    this.host = host;
    this.node = node;
    address = turn.address();
    ports = host.ports();
    backlog = new Backlog(node.limits(), host.beganAtNanos());
    gate = new OutputGate(host.tenure());
    runner = new TurnRunner(this, node, mailbox, turn, ports);
    resize(0);
  }

  /** For workers: whether another turn may add to the log and to the gate. */
  boolean hasRoom() {
    return !gateFull && host.logHasRoom() && !host.gates().isSpent();
  }

  /** For workers: whether the object's first turn may run, which loads it. */
  boolean mayLoad() {
    return !host.busyObjects().isSpent();
  }

  /** For workers: how many of the object's entries the store has. */
  long foldedEntries() {
    return foldedEntries;
  }

  /** For workers: how much the object may cache. */
  long cacheBytesMax() {
    return node.objectCacheBytesMax();
  }

  boolean admits(long nowNanos) {
    if (!hasRoom() || !node.hasRoomBeside(mailboxBytes + gateBytes)) {
      return false;
    }
    boolean keepsUp = backlog.admits(mailbox.forecastNanos(nowNanos, node.limits()), nowNanos);
    if (!keepsUp) {
      node.shed(nowNanos);
    }
    return keepsUp;
  }

  void post(Event event, long nowNanos) {
    usedAtNanos = nowNanos;
    events++;
    unfinishedEvents++;
    account(weightOf(event), 0);
    boolean unattended;
    if (event instanceof Arrival arrival) {
      backlog.entered();
      unattended = mailbox.add(arrival, nowNanos);
    } else {
      unattended = mailbox.owe(event, nowNanos, event.canWait() ? backlog.patienceNanos() : 0);
    }
    if (unattended) {
      ports.workers().execute(runner);
    }
  }

  void shed(Arrival arrival) {
    if (!host.isFenced()) {
      unfinishedEvents--;
      account(-arrival.weightBytes(), 0);
      backlog.left(0, 0, ports.clock().nanos());
    }
    arrival.refused();
  }

  void commit(TurnResult turn) {
    if (host.isFenced()) {
      abandon(turn.event());
      return;
    }
    if (turn.event() instanceof Arrival) {
      long now = ports.clock().nanos();
      backlog.left(turn.queuedNanos(), now - turn.endedAtNanos(), now);
    }
    boolean wasWaiting = !gate.isEmpty();
    gate.hold(turn);
    host.held(this, wasWaiting, turn.entry() != null);
    resize(turn.objectBytes());
    account(-turn.eventBytes(), turn.eventBytes() + turn.outputBytes());
    ports.metrics().queueWait(turn.queuedNanos());
    ports.metrics().count(turn.entry() != null ? Count.WRITE_TURNS : Count.READ_TURNS);
    if (turn.failed()) {
      ports.metrics().count(Count.FAILED_TURNS);
    }
  }

  /** Releases what the gate allows, and returns whether nothing is left behind it. */
  boolean release(long nowNanos) {
    gate.release(turn -> {
      unfinishedEvents--;
      account(0, -turn.weightBytes());
      if (turn.awaited()) {
        ports.metrics().gateWait(nowNanos - turn.endedAtNanos());
      }
    });
    return gate.isEmpty();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  void entryFolded() {
    foldedEntries++;
  }

  /** G4: fails all that waits, on either side of the object. */
  void fence() {
    var events = new ArrayList<>(gate.fence());
    events.addAll(mailbox.clear());
    unfinishedEvents = 0;
    account(-mailboxBytes, -gateBytes);
    events.forEach(Resident::abandon);
  }

  /** Until the store has all of an object's writes, its overlay is the only place to read them. */
  boolean isEvictable() {
    return unfinishedEvents == 0 && gate.lastWrite() <= host.tenure().folded();
  }

  boolean isStuck(long nowNanos, Limits limits) {
    return mailbox.stalledNanos(nowNanos) > limits.burstNanos();
  }

  ObjectHost host() {
    return host;
  }

  ObjectAddress address() {
    return address;
  }

  long lastWrite() {
    return gate.lastWrite();
  }

  long events() {
    return events;
  }

  long usedAtNanos() {
    return usedAtNanos;
  }

  long objectBytes() {
    return objectBytes;
  }

  private void account(long mailboxChange, long gateChange) {
    mailboxBytes += mailboxChange;
    gateBytes += gateChange;
    node.addWaitingBytes(mailboxChange + gateChange);
    host.gates().add(gateChange);
    // One huge object that is always busy must not keep all others from being loaded.
    long busy = unfinishedEvents == 0 ? 0 : Math.min(objectBytes, node.limits().nodeWaitingBytes());
    if (busy != busyBytes) {
      host.busyObjects().add(busy - busyBytes);
      busyBytes = busy;
    }
    boolean full = gateBytes > 0 && !node.hasRoomBeside(gateBytes);
    // The worker reads it in every turn, and a write would cost it a cache miss.
    if (full != gateFull) {
      gateFull = full;
    }
  }

  private void resize(long stateBytes) {
    node.addCachedBytes(EMPTY_BYTES + stateBytes - objectBytes);
    objectBytes = EMPTY_BYTES + stateBytes;
  }

  static void abandon(Event event) {
    if (event instanceof Arrival arrival) {
      arrival.abandoned();
    }
  }

  /** Other events are bounded by the indexes that they come from. */
  static long weightOf(Event event) {
    return event instanceof Arrival arrival ? arrival.weightBytes() : 0;
  }
}
