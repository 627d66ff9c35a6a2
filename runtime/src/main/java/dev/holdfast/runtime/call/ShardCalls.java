package dev.holdfast.runtime.call;

import dev.holdfast.api.Calls;
import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.turn.Instance;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One shard's calls, for one tenure: an outbox for each kind, and what timers must know of them. It
 * is for the loop, but for the methods that take a turn.
 */
public final class ShardCalls {
  /** An application may name its kinds after its objects. Any beyond these share an outbox. */
  private static final int OUTBOXES_MAX = 64;

  /** So long a gap means that the node has stood still, or that its clock has jumped. */
  static final long STALL_MILLIS = 300;

  private final ObjectHost host;
  private final Head head;
  private final Inheritance inheritance;
  private final Doubts doubts;
  private final Listener timers;
  private final Map<String, Service> services = new TreeMap<>();
  private final Map<OutboxName, CallOutbox> outboxes = new ConcurrentHashMap<>();
  private final long tenure;
  private final long series;
  private final AtomicLong made = new AtomicLong();
  private final AtomicLong lastMadeAtMillis;
  private long ranAtNanos;
  private long ranAtMillis;

  /** Hears, within the turn that ends a call, that timers need no longer wait for it. */
  public interface Listener {
    /** A call that was in no doubt has no timer waiting for it by name. */
    void onEnded(Turn turn, String idempotencyKey, boolean wasInDoubt);
  }

  /** A destination's outboxes, which workers add to. */
  private record Service(Dispatcher dispatcher, List<CallOutbox> outboxes) {
    long size() {
      long size = 0;
      for (CallOutbox outbox : outboxes) {
        size += outbox.size();
      }
      return size;
    }

    int backlog() {
      return dispatcher.destination().backlog();
    }
  }

  /** Opens the calls that the shard's earlier owners left. */
  public ShardCalls(
      ObjectHost host,
      Head head,
      Inheritance inheritance,
      List<Dispatcher> dispatchers,
      Listener timers) {
    this.host = host;
    this.head = head;
    this.inheritance = inheritance;
    this.timers = timers;
    doubts = inheritance.doubts();
    tenure = Origin.of(head).ordinalOf(host.tenure());
    // A negative one would take far longer to print.
    series = host.ports().random().nextLong() >>> 1;
    lastMadeAtMillis = new AtomicLong(inheritance.lastMadeAtMillis());
    ranAtNanos = host.ports().clock().nanos();
    ranAtMillis = host.ports().clock().wallMillis();
    for (Dispatcher it : dispatchers) {
      services.put(it.destination().name(), new Service(it, new CopyOnWriteArrayList<>()));
    }
    for (OutboxName name : inheritance.sizes().keySet()) {
      if (services.containsKey(name.destination())) {
        open(name);
      } else if (inheritance.isRetired(name)) {
        RetiredCalls.freeTimers(host, this, name);
      }
    }
  }

  /** For a constructor, on its worker: declares a kind of call. */
  public <Q> Calls<Q> declare(
      Turn turn, Instance instance, String destination, CallKind<Q, ?> kind) {
    Service service = serviceOf(destination);
    var own = new OutboxName(destination + ":" + turn.address().type() + ":" + kind.name());
    CallOutbox outbox = outboxes.get(own);
    if (outbox == null) {
      outbox = open(service.outboxes.size() < OUTBOXES_MAX ? own : new OutboxName(destination));
    }
    instance.sendsTo(() -> isFullFor(service, turn.address()));
    return outbox.declare(turn, instance, kind);
  }

  /** Loads more calls, if there is room. No timer may come due by a later time than this. */
  public void tick(long nowNanos, long wallMillis) {
    noticeStall(wallMillis);
    inheritance.foreign().tick(host, nowNanos);
    for (Service service : services.values()) {
      long unreadNanos = host.ports().calls().unreadNanos(service.dispatcher.destination());
      boolean full = service.size() >= service.backlog();
      service.outboxes.forEach(outbox -> outbox.tick(nowNanos, unreadNanos, full));
    }
  }

  /** A1: returns whether a timer that is so late might pass an answer that is on this machine. */
  public boolean mayHaveUnreadAnswerTo(ObjectAddress object, long lateMillis) {
    return all().anyMatch(outbox -> outbox.mayHaveUnreadAnswerTo(object, lateMillis));
  }

  /** A2: returns whether the call that the object started under this id is in doubt. */
  public boolean isInDoubt(Turn turn, CallId id) {
    if (id.find(turn) == null) {
      return ParkedAnswers.contain(turn, id.idempotencyKey());
    }
    return !inheritance.isRetired(id.outbox())
        && (id.tenure() != tenure || doubts.ofOwn(id.number()) != null);
  }

  /** A2: returns whether any call is in doubt that the object made at or before a time. */
  public Verdict ofCallsMadeBy(Turn turn, long millis) {
    return doubts.ofCallsMadeBy(turn.life(), millis);
  }

  /** For any thread: no open call bears a later time, although the clock may have been set back. */
  public long lastMadeAtMillis() {
    return lastMadeAtMillis.get();
  }

  /** Takes an earlier owner's answer, or returns false if it should be brought again later. */
  public boolean take(Errand.Answer answer) {
    return all().allMatch(outbox -> outbox.take(answer));
  }

  /** G4: passes on the answers that may not have been saved. */
  public void fence() {
    all().forEach(CallOutbox::fence);
  }

  /** Returns the number of calls that this jar has yet to see answered, in memory or not. */
  public long size() {
    return services.values().stream().mapToLong(Service::size).sum();
  }

  /** Returns the number of calls in doubt, with those whose answers are parked. */
  public long inDoubt() {
    return doubts.count();
  }

  /** Lists the oldest calls in memory, of each kind, that are failing or in doubt. */
  public Stream<TroubledCall> troubled() {
    long nowMillis = host.ports().clock().wallMillis();
    return Stream.concat(
        all().flatMap(outbox -> outbox.troubled(nowMillis)),
        inheritance.foreign().troubled(nowMillis));
  }

  /** Has a call sent ahead of all others, and says whether it is open and this jar can send it. */
  public void retry(ObjectAddress caller, String id, Consumer<Boolean> found) {
    CallOrder.give(host, caller, id, found, this::retry);
  }

  /** Ends a call without an answer, and says, once that is durable, whether it was open. */
  public void end(ObjectAddress caller, String id, Consumer<Boolean> ended) {
    CallOrder.give(host, caller, id, ended, this::end);
  }

  /** Within the turn that starts a call, or sends a parked one again. */
  CallId nextId(Turn turn, OutboxName outbox) {
    lastMadeAtMillis.accumulateAndGet(turn.wallMillis(), Math::max);
    return new CallId(outbox, tenure, series, made.incrementAndGet());
  }

  /** Within the turn after which no answer to the call will be handled. */
  void onEnded(Turn turn, StoredCall call, boolean wasInDoubt) {
    if (wasInDoubt) {
      ParkedAnswers.forget(turn, call);
    }
    timers.onEnded(turn, call.idempotencyKey(), wasInDoubt);
  }

  /**
   * Puts the calls that are under way in doubt, if the node has stood still since it last looked.
   * An attempt may time out as the node wakes, before any tick and with its answer unread.
   */
  void noticeStall(long wallMillis) {
    long nowNanos = host.ports().clock().nanos();
    long gapMillis =
        Math.max(TimeUnit.NANOSECONDS.toMillis(nowNanos - ranAtNanos), wallMillis - ranAtMillis);
    ranAtNanos = nowNanos;
    ranAtMillis = wallMillis;
    if (gapMillis >= STALL_MILLIS) {
      all().forEach(CallOutbox::onStall);
    }
  }

  long tenure() {
    return tenure;
  }

  Doubts doubts() {
    return doubts;
  }

  private boolean retry(Turn turn, CallId id, StoredCall call) {
    CallOutbox outbox = outboxes.get(id.outbox());
    if (outbox != null) {
      turn.emit(() -> outbox.sendFirst(id.row(), call));
    }
    return outbox != null;
  }

  private boolean end(Turn turn, CallId id, StoredCall call) {
    CallOutbox outbox = outboxes.get(id.outbox());
    if (outbox != null) {
      outbox.delete(turn, id.row(), call);
    } else if (inheritance.isRetired(id.outbox())) {
      return false;
    } else {
      turn.state().write(id.row(), null);
      turn.emit(() -> {
        doubts.remove(call);
        inheritance.foreign().remove(id.row());
      });
    }
    onEnded(turn, call, true);
    return true;
  }

  private Stream<CallOutbox> all() {
    return services.values().stream().flatMap(service -> service.outboxes.stream());
  }

  private synchronized CallOutbox open(OutboxName name) {
    CallOutbox outbox = outboxes.get(name);
    if (outbox == null) {
      Service service = serviceOf(name.destination());
      long size = inheritance.sizes().getOrDefault(name, 0L);
      outbox = new CallOutbox(host, head, this, service.dispatcher, name, size);
      service.outboxes.add(outbox);
      outboxes.put(name, outbox);
    }
    return outbox;
  }

  private Service serviceOf(String destination) {
    Service service = services.get(destination);
    if (service == null) {
      throw new IllegalArgumentException("the application has no destination " + destination);
    }
    return service;
  }

  /** Answers that wait for another jar stay in the backlog, and must leave the neighbours room. */
  private boolean isFullFor(Service service, ObjectAddress caller) {
    long size = service.size();
    return size >= service.backlog()
        || (size > service.backlog() / 2 && host.waitingObjects().contains(caller));
  }
}
