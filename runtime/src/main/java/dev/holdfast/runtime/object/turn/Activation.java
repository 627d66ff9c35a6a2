package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.object.containment.Supervised;
import dev.holdfast.runtime.object.containment.Supervisor;
import dev.holdfast.runtime.object.turn.Mailbox.Receipt;
import dev.holdfast.runtime.object.turn.MailboxEntry.Source;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.ObjectState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An object in memory, as the loop sees it: events go in, and sealed batches come out and wait at
 * its gate. Its {@link TurnRunner} is the worker's side. Other threads call only the methods that
 * say so.
 */
final class Activation implements MailboxSender, Supervised {
  /** The runtime's parts of an object, and ten or so declarations, as a heap histogram shows. */
  static final int EMPTY_BYTES = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(Activation.class);

  private final ObjectHost host;
  private final Activations node;
  private final ObjectAddress address;
  private final RuntimePorts ports;
  private final Admission admission;
  private final HeldOutputs heldOutputs;
  private final ObjectState state;
  private final Intake intake = new Intake();
  private final Mailbox mailbox;
  private final Batcher batcher;
  private final TurnRunner runner;
  private final Supervisor supervisor;

  /** The output gate: the batches that the loop has taken, and has yet to release. */
  private final ArrayDeque<Batch> gate = new ArrayDeque<>(1);

  private long loggedSections;
  private volatile long appliedSections;
  private long objectBytes;
  private long instanceBytes;
  private long filterBytes;
  private long usedAtNanos;
  private long turns;
  private long arrivals;
  private boolean loaded;
  private boolean pinned;
  private boolean isBehind;

  /** The worker has left the mailbox attended, and must be sent back once a turn has room. */
  private boolean awaitsRoom;

  /** The engine has failed in it, and no worker comes back. */
  private boolean damaged;

  /** Whether it has been evicted, given up or fenced. */
  private volatile boolean over;

  /** What its worker keeps alive, once its turn has been given up and another has its place. */
  private volatile long givenUpBytes;

  Activation(ObjectHost host, Activations node, ObjectAddress address, long nowNanos) {
    this.host = host;
    this.node = node;
    this.address = address;
    usedAtNanos = nowNanos;
    admission = new Admission(host.room(), address);
    heldOutputs = new HeldOutputs(admission);
    ports = host.ports();
    // The supervisor lies in memory between what the loop writes for each arrival and what the
    // worker uses in each turn, so that those share no cache line.
    supervisor = new Supervisor(this, host.quarantine(), node.supervision());
    Turn turn = host.newTurn(address, this::isOver);
    state = turn.state();
    mailbox = new Mailbox(intake);
    batcher = new Batcher(turn, admission);
    runner = new TurnRunner(this, node, mailbox, batcher, turn);
    resize(EMPTY_BYTES);
  }

  @Override
  public void postAll(List<? extends Event> events) {
    Receipt receipt = intake.addAll(events, Source.MAILBOX_SENDER, ports.clock().nanos());
    if (receipt == Receipt.SEND_WORKER) {
      sendWorker();
    } else if (receipt == Receipt.ABANDON && !events.isEmpty()) {
      List<Event> late = List.copyOf(events);
      ports.loop().execute(() -> late.forEach(Event::abandoned));
    }
  }

  /** For the worker: has the loop take the batches that are sealed. */
  void handBack() {
    ports.loop().execute(() -> host.collectAtFlush(this));
  }

  /** For the worker: how many of the object's sections the store has. */
  long appliedSections() {
    return appliedSections;
  }

  /** For any thread: what the worker keeps alive if its turn was given up, or else 0. */
  long givenUpBytes() {
    return givenUpBytes;
  }

  @Override
  public boolean isOver() {
    return over || host.isFenced();
  }

  /** Returns why an arrival must be refused, or null if it may be {@linkplain #add added}. */
  @Nullable Refusal refusalOf(ExternalEvent arrival, long nowNanos) {
    Refusal noRoom = admission.whyNoRoomFor(arrival.weightBytes(), !arrival.isRead());
    if (noRoom != null || arrival.isUrgent()) {
      return noRoom;
    }
    // Turning requests away would not bring a majority back, so a wait for the log is no overload.
    boolean stuck = isStuck(nowNanos) && mailbox.hasArrivals() && !supervisor.awaitsLog();
    return admission.isOverloaded(stuck, nowNanos) ? Refusal.OVERLOADED : null;
  }

  void add(Event event, long nowNanos) {
    var entry = new MailboxEntry(event, Source.LOOP, nowNanos);
    admission.addArrivalBytes(entry.weightBytes);
    if (isBehind && entry.arrival != null) {
      entry.arrival.prepare();
    }
    if (entry.queues) {
      admission.credits().onQueued(nowNanos);
    }
    if (intake.add(entry) == Receipt.SEND_WORKER) {
      usedAtNanos = nowNanos;
      admission.expectBusyBytes(instanceBytes, objectBytes);
      sendWorker();
    } else {
      resumeIfRoom();
    }
  }

  /** Takes the sealed batches from the worker, and has them logged. */
  void collect(OutputGates gates, long nowNanos) {
    for (Batch batch = batcher.poll(); batch != null; batch = batcher.poll()) {
      gate.add(batch);
      if (batch.section != null) {
        loggedSections++;
        // From here on it counts against the room in the log.
        admission.addResultBytes(-batch.section.length);
        batch.resultBytes -= batch.section.length;
      }
      takeNoteOf(batch, nowNanos);
      gates.add(this, batch, nowNanos);
      for (Batch.Refused refused : batch.refused) {
        refuse(refused.entry(), refused.reason());
      }
      batch.refused.clear();
    }
    if (!loaded) {
      loaded = true;
      node.loads().onLoaded(this, nowNanos);
    }
  }

  /** A batch is in the log, and knows what it waits for, which may be nothing. */
  void onLogged(long nowNanos) {
    supervisor.onLogged(nowNanos);
    release(nowNanos);
  }

  /** Releases the batches that no failure can make untrue any more, in their order. */
  void release(long nowNanos) {
    while (!gate.isEmpty() && host.gates().isOpenFor(gate.element())) {
      Batch batch = gate.remove();
      admission.addArrivalBytes(-batch.arrivalBytes);
      admission.addResultBytes(-batch.resultBytes);
      admission.credits().onAnswered(batch.queuedArrivals);
      batch.outputs.release();
      for (int i = 0; batch.awaited && i < batch.entries.size(); i++) {
        ports.metrics().gateWait(nowNanos - batch.entries.get(i).endedAtNanos);
      }
    }
    resumeIfRoom();
    releaseMemoryIfIdle();
  }

  HeldOutputs heldOutputs() {
    return heldOutputs;
  }

  /** The store has one more of the object's sections. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  void onApplied() {
    appliedSections++;
    releaseMemoryIfIdle();
  }

  @Override
  public void tick(long nowNanos) {
    if (batcher.sealIfOverdue(nowNanos)) {
      host.collectAtFlush(this);
    }
    resumeIfRoom();
    if (!intake.isAttended() && !mailbox.isIdle()) {
      refuseHeldBack(nowNanos);
    } else if (damaged && isStuck(nowNanos)) {
      giveUpTurn(); // Not sooner, since the next activation may fail in the same way.
    }
  }

  /**
   * A3 holds arrivals back behind a timer that may wait for days, as for another jar. They keep
   * their room only until their deadline, and only briefly if others need it.
   */
  private void refuseHeldBack(long nowNanos) {
    Limits limits = node.limits();
    long patienceNanos = host.room().isCrowded() ? limits.burstNanos() : limits.deadlineNanos();
    refuseOlderThan(nowNanos - patienceNanos, Refusal.OVERLOADED);
    releaseMemoryIfIdle();
  }

  /** Stops the object for a few seconds, after which it starts again from the store. */
  void onDamaged(ObjectState.Damaged damage) {
    if (!isOver()) {
      LOG.error("Holdfast itself failed in a turn of {}. Please report this", address, damage);
      damaged = true;
      host.quarantine().suspendBriefly(address);
    }
  }

  /** The worker has stopped, and must be sent back once a turn has room. */
  void awaitRoom() {
    awaitsRoom = true;
  }

  /** The same, when the turn that has no room is an internal event's, which cannot be refused. */
  void refuseAllAndAwaitRoom(Refusal reason) {
    awaitRoom();
    mailbox.takeArrivals(it -> it.isRefusedFor(reason)).forEach(entry -> refuse(entry, reason));
  }

  @Override
  public void refuseOlderThan(long thenNanos, Refusal reason) {
    mailbox
        .takeArrivals(it -> it.postedAtNanos - thenNanos < 0)
        .forEach(entry -> refuse(entry, reason));
  }

  /** Ends the activation if all its work is done and the store has it (E5), and says so. */
  boolean tryEvict() {
    if (pinned
        || !isSaved()
        || !heldOutputs.isEmpty()
        || !mailbox.closeIfIdleAnd(batcher::isEmpty)) {
      return false;
    }
    leaveMemory();
    host.onEvicted(address, state.image());
    return true;
  }

  /**
   * If only its event source keeps it in memory, has it drop its instance and cache, and says so.
   */
  boolean shrinkIfPinned() {
    boolean shrinks = pinned && isIdle();
    if (shrinks && runner.shrink()) {
      wake();
    }
    return shrinks;
  }

  /** Has it let go of filters, which count as gone until its next batch says otherwise. */
  void shrinkFiltersTo(long bytesMax) {
    if (!tryEvict()) {
      setFilterBytes(bytesMax);
      runner.shrinkFiltersTo(bytesMax);
      wake();
    }
  }

  /** G4: fails all that waits, on either side of the object, and the turn that is running. */
  void fence() {
    List<MailboxEntry> waiting = mailbox.close();
    gate.addAll(batcher.close());
    var unanswered = new ArrayList<MailboxEntry>();
    for (Batch batch : gate) {
      unanswered.addAll(batch.entries);
      batch.refused.forEach(it -> unanswered.add(it.entry()));
    }
    gate.clear();
    waiting.stream().filter(it -> !it.ended).forEach(unanswered::add);
    leaveMemory();
    supervisor.fence();
    unanswered.forEach(Activation::abandon);
  }

  @Override
  public void resume() {
    sendWorker();
  }

  /** Returns whether it has work, and has begun no turn for longer than a burst may last. */
  boolean isStuck(long nowNanos) {
    long nanosMax = node.limits().burstNanos();
    // The first test spares a busy object's worker the contention for its mailbox.
    return nowNanos - usedAtNanos > nanosMax / 2 && mailbox.stalledNanos(nowNanos) > nanosMax;
  }

  @Override
  public boolean hasWork() {
    return intake.isAttended() || !mailbox.isIdle();
  }

  @Override
  public @Nullable Work currentWork() {
    return mailbox.current();
  }

  @Override
  public boolean hasLentPlace() {
    return runner.hasLentPlace();
  }

  @Override
  public boolean runsReplacedBuild() {
    return runner.runsReplacedBuild();
  }

  Supervisor supervisor() {
    return supervisor;
  }

  ObjectHost host() {
    return host;
  }

  @Override
  public ObjectAddress address() {
    return address;
  }

  Admission admission() {
    return admission;
  }

  long turns() {
    return turns;
  }

  long arrivals() {
    return arrivals;
  }

  long objectBytes() {
    return objectBytes;
  }

  long usedAtNanos() {
    return usedAtNanos;
  }

  private void sendWorker() {
    supervisor.onAttended();
    ports.workers().execute(runner);
  }

  private void takeNoteOf(Batch batch, long nowNanos) {
    usedAtNanos = nowNanos;
    turns += batch.entries.size();
    arrivals += batch.queuedArrivals;
    pinned = batch.pinned;
    isBehind = batch.isBehind;
    resize(batch.objectBytes);
    instanceBytes = batch.instanceBytes;
    setFilterBytes(batch.filterBytes);
    admission.credits().onServed(batch.queuedArrivals, nowNanos);
    RuntimeMetrics metrics = ports.metrics();
    metrics.count(Count.WRITE_TURNS, batch.writingTurns);
    metrics.count(Count.READ_TURNS, batch.entries.size() - batch.writingTurns);
    metrics.count(Count.APPLICATION_TURNS, batch.applicationTurns);
    metrics.count(Count.FAILED_TURNS, batch.failedTurns);
    for (MailboxEntry entry : batch.entries) {
      metrics.queueWait(Math.max(0, entry.beganAtNanos - entry.postedAtNanos));
    }
  }

  private void refuse(MailboxEntry entry, Refusal reason) {
    admission.addArrivalBytes(-entry.weightBytes);
    if (entry.queues) {
      admission.credits().onDropped();
    }
    ((ExternalEvent) entry.event).refused(reason);
  }

  private void resumeIfRoom() {
    if (awaitsRoom) {
      host.room().refresh();
      Refusal noRoom =
          admission.hasRoomForOwnWork() ? admission.whyNoRoomForResults() : Refusal.LOG_FULL;
      if (noRoom == null || mailbox.hasArrivalToRefuse(noRoom)) {
        awaitsRoom = false;
        sendWorker();
      }
    }
  }

  /** Until the store has all of an object's writes, its memory is the only place to read them. */
  private boolean isSaved() {
    return gate.isEmpty() && appliedSections == loggedSections;
  }

  private boolean isIdle() {
    return isSaved() && !intake.isAttended() && mailbox.isIdle() && batcher.isEmpty();
  }

  private void releaseMemoryIfIdle() {
    if (isIdle()) {
      admission.setBusyBytes(0);
    }
  }

  /**
   * A thread cannot be killed, so it is left with this activation, and the events go to a new one.
   * That reads the store, so all earlier turns must have reached it.
   */
  @Override
  public void giveUpTurn() {
    if (!isSaved() || !batcher.closeIfEmpty()) {
      return;
    }
    MailboxEntry stuck = mailbox.current();
    givenUpBytes = objectBytes + (stuck == null ? 0 : stuck.weightBytes);
    supervisor.acquit();
    leaveMemory();
    host.eventSources().givenUp(address);
    for (MailboxEntry entry : mailbox.close()) {
      if (!entry.ended && entry.source == Source.LOOP) {
        host.deliver(address, entry.event);
      } else if (!entry.ended) {
        abandon(entry);
      }
    }
  }

  private void leaveMemory() {
    over = true;
    node.remove(this);
    admission.close();
    heldOutputs.close();
    resize(0);
    setFilterBytes(0);
    runner.releaseBody();
  }

  private void resize(long bytes) {
    node.addCachedBytes(bytes - objectBytes);
    objectBytes = bytes;
  }

  private void setFilterBytes(long bytes) {
    if (bytes != filterBytes) {
      filterBytes = bytes;
      node.filters().set(this, bytes);
    }
  }

  private static void abandon(MailboxEntry entry) {
    if (entry.source != Source.INTERNAL) {
      entry.event.abandoned();
    }
  }
}
