package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.admission.ShardRoom;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.object.containment.Quarantine;
import dev.holdfast.runtime.object.containment.Supervisor;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.KeyHash;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the objects of one shard, for one ownership. For the loop only. */
public final class ObjectHost {
  private final Ownership ownership;
  private final Attention attention;
  private final ShardStore store;
  private final KeyHash hash;
  private final long number;
  private final Activations activations;
  private final RuntimePorts ports;
  private final Function<Turn, Instance> loader;
  private final AppDefinition application;
  private final InternalEventSource.Keeper eventSources;
  private final ShardRoom room;
  private final OwnerConfirmation ownerConfirmation;
  private final Withdrawals withdrawals;
  private final OutputGates gates;

  /** The activations whose sealed batches the next flush takes. */
  private final ArrayDeque<Activation> handedBack = new ArrayDeque<>();

  private final Set<Activation> loaded = new LinkedHashSet<>();
  private final Quarantine quarantine;
  private final WaitingObjects waitingObjects;
  private volatile boolean fenced;

  /**
   * Makes a host whose workers construct instances with {@code loader}.
   *
   * @param retryParked has the parked events of an object tried again
   */
  public ObjectHost(
      Ownership ownership,
      Attention attention,
      ShardStore store,
      Head head,
      Activations activations,
      RuntimePorts ports,
      AppDefinition application,
      Function<Turn, Instance> loader,
      InternalEventSource.Keeper eventSources,
      Consumer<ObjectAddress> retryParked) {
    this.ownership = ownership;
    this.attention = attention;
    this.store = store;
    this.activations = activations;
    this.ports = ports;
    this.application = application;
    this.loader = loader;
    this.eventSources = eventSources;
    room = new ShardRoom(activations.room(), ownership);
    ownerConfirmation = new OwnerConfirmation(ownership, ports.clock());
    withdrawals = new Withdrawals(ownership, head, ports.format());
    gates = new OutputGates(ownership, ownerConfirmation, withdrawals);
    number = activations.images().nextHostNumber();
    hash = new KeyHash(ports.random().nextLong());
    quarantine = new Quarantine(ownership, ports.clock(), head, this::supervisorOf, retryParked);
    waitingObjects = new WaitingObjects(ports.clock());
  }

  /** Does whatever has come due. */
  public void tick(long nowNanos) {
    quarantine.tick(nowNanos);
    waitingObjects.forgetOld(nowNanos);
  }

  /** Returns for how long {@link #tick} has nothing to do, unless the shard has an event. */
  public long restNanos(long nowNanos) {
    return waitingObjects.isEmpty() && ownerConfirmation.hasBecomeAlone()
        ? quarantine.restNanos(nowNanos)
        : 0;
  }

  /** Has the shard flushed at the end of the loop's present burst. */
  public void flushSoon() {
    attention.flushSoon();
  }

  /** Returns what stops and resumes the shard's objects. */
  public Quarantine quarantine() {
    return quarantine;
  }

  /** Returns the objects that need another jar. */
  public WaitingObjects waitingObjects() {
    return waitingObjects;
  }

  /** Returns the node's objects whose present turn has outlasted the deadline of a request. */
  public Stream<ObjectAddress> longStuck() {
    return activations.supervision().stuckFor(limits().deadlineNanos()).map(StoppedObject::object);
  }

  /** Gives an object an event from outside, or refuses it at once if there is no room. */
  public void offer(ObjectAddress object, ExternalEvent arrival) {
    long now = ports.clock().nanos();
    Activation activation = activations.get(object);
    Refusal refusal =
        activation != null ? activation.refusalOf(arrival, now) : refusalToLoadFor(object, arrival);
    if (refusal == null) {
      (activation != null ? activation : load(object, now)).add(arrival, now);
    } else {
      arrival.refused(refusal);
    }
  }

  /** Gives an object an event that cannot be refused. The caller bounds how many of them wait. */
  public void deliver(ObjectAddress object, Event event) {
    attention.stir();
    Activation activation = activations.get(object);
    if (activation != null) {
      activation.add(event, ports.clock().nanos());
    } else {
      Invariant.check(!fenced, "an event reached a fenced shard");
      activations.loads().add(this, object, event, ports.clock().nanos());
    }
  }

  /** Returns whether an object has been in one turn for so long that its work should stand back. */
  public boolean isStuck(ObjectAddress object) {
    Activation activation = activations.get(object);
    return activation != null && activation.isStuck(ports.clock().nanos());
  }

  /** While an object's outputs are being released: returns the count of those that must wait. */
  public HeldOutputs heldOutputsOf(ObjectAddress object) {
    return Objects.requireNonNull(activations.get(object)).heldOutputs();
  }

  /** Reads the store on a worker, and hands the result to the loop unless fenced by then. */
  public <R> void read(Function<ShardStore, R> reader, Consumer<R> done) {
    ports
        .workers()
        .execute(() -> {
          R result = reader.apply(store);
          ports.loop().execute(() -> unlessFenced(done, result));
        });
  }

  /**
   * Runs a task once the loop has finished what it is doing, unless the shard is fenced by then.
   */
  public void soon(Runnable task) {
    ports.loop().execute(() -> unlessFenced(Runnable::run, task));
  }

  /**
   * From any thread: has an entry logged before the changes of any turn that ends after this call.
   * It replaces one that is still waiting.
   */
  public void logBeforeNextTurn(byte[] entry) {
    gates.setPreface(entry);
  }

  /** Logs the batches that workers have handed back in the loop's last burst. */
  public void flush() {
    if (!handedBack.isEmpty()) {
      long now = ports.clock().nanos();
      while (!handedBack.isEmpty()) {
        handedBack.remove().collect(gates, now);
      }
      gates.flush(now);
      room.refresh();
    }
  }

  /** Opens the gates as far as the ownership now allows. */
  public void advanced() {
    attention.stir();
    room.refresh();
    long now = ports.clock().nanos();
    quarantine.advanced(now);
    gates.advanced(now);
  }

  /** A6: releases all that has waited for former owners. */
  public void onAlone() {
    withdrawals.clear();
    advanced();
  }

  /** Returns what knows whether this node still owns the shard. */
  public OwnerConfirmation ownerConfirmation() {
    return ownerConfirmation;
  }

  /** G4: fails all that is waiting, and throws the objects away. */
  public void fence() {
    fenced = true;
    handedBack.clear();
    gates.fence();
    activations.loads().fence(this);
    List.copyOf(loaded).forEach(Activation::fence);
  }

  /** Returns whether the ownership is over. */
  public boolean isFenced() {
    return fenced;
  }

  /** Returns the ownership, which must not be used once it is fenced. */
  public Ownership ownership() {
    return ownership;
  }

  /** Returns the node's ports. */
  public RuntimePorts ports() {
    return ports;
  }

  /** Returns the node's limits. */
  public Limits limits() {
    return activations.limits();
  }

  /** Returns the shard's share of memory. */
  public ShardRoom room() {
    return room;
  }

  InternalEventSource.Keeper eventSources() {
    return eventSources;
  }

  OutputGates gates() {
    return gates;
  }

  void collectAtFlush(Activation activation) {
    if (!activation.isOver()) {
      handedBack.add(activation);
      attention.flushSoon();
    }
  }

  Turn newTurn(ObjectAddress object, BooleanSupplier isOver) {
    var state = new ObjectState(object, store, isOver, hash, ports.workers(), ports.format());
    state.setBusyRows(limits().busyRows());
    byte[] image = activations.images().take(number, object);
    if (image != null) {
      state.inherit(image);
    }
    return new Turn(
        object, state, loader, application, new InstanceSize(ports.allocatedBytes(), limits()));
  }

  void onRemoved(Activation activation) {
    loaded.remove(activation);
  }

  /** An object has left memory, and the store has all its writes. */
  void onEvicted(ObjectAddress object, byte @Nullable [] image) {
    if (image != null) {
      activations.images().put(number, object, image);
    }
    eventSources.evicted(object);
  }

  /** Brings an object into memory, with the events that have been waiting for that. */
  Activation load(ObjectAddress object, long nowNanos) {
    Invariant.check(!fenced, "an event reached a fenced shard");
    var activation = new Activation(this, activations, object, nowNanos);
    activations.add(activation);
    loaded.add(activation);
    attention.stir();
    ports.metrics().count(Count.LOADED_OBJECTS);
    for (Event waiting : activations.loads().takeEventsOf(this, object)) {
      activation.add(waiting, nowNanos);
    }
    return activation;
  }

  private @Nullable Supervisor supervisorOf(ObjectAddress object) {
    Activation activation = activations.get(object);
    return activation == null ? null : activation.supervisor();
  }

  private @Nullable Refusal refusalToLoadFor(ObjectAddress object, ExternalEvent arrival) {
    return room.mayLoadAnother()
        ? new Admission(room, object).whyNoRoomFor(arrival.weightBytes(), !arrival.isRead())
        : Refusal.NODE_FULL;
  }

  private <R> void unlessFenced(Consumer<R> done, R result) {
    if (!fenced) {
      attention.stir();
      done.accept(result);
    }
  }
}
