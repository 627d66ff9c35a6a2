package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Call;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cancellation;
import dev.holdfast.api.Destination;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.object.turn.WaitingObjects;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.queue.CallId;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.ShardQueues;
import dev.holdfast.runtime.queue.Tally;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.state.ShardStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the calls of one shard's objects share, for one ownership: the series of their keys, their
 * backlogs, and what an operator sees of them. For the loop, but where a method says otherwise.
 */
public final class ShardCalls implements QueueConsumer.Factory {
  private final ObjectHost host;
  private final ShardQueues queues;
  private final Dispatchers node;
  private final long series;
  private long reviewedAtNanos;

  /**
   * For each destination, the calls of objects that have long been in one turn. Those can neither
   * end nor be repeated, so if they counted they would keep the neighbours refused for ever.
   */
  private final Map<String, Long> stuckCalls = new ConcurrentHashMap<>();

  /** A declaration's lane, which is opened only for its first call. */
  private final class LaneOnDemand {
    private final Turn turn;
    private final String name;
    private @Nullable CallLane lane;

    LaneOnDemand(Turn turn, String name) {
      this.turn = turn;
      this.name = name;
    }

    CallLane get() {
      turn.state().requireWritable();
      if (lane == null) {
        lane = turn.state().callEngine(() -> CallLane.of(turn, name));
      }
      return lane;
    }

    /** A7: an object's first call waits behind the other objects', so it needs room too. */
    boolean refusesTurn() {
      if (lane != null) {
        return lane.refusesTurn();
      }
      SendBudget kind = node.sendBudgets().ofType(turn.address().type()).get(name);
      CallDebt debt = kind == null ? null : node.debtOf(kind, host.ports().clock());
      long nowNanos = ObjectQueues.of(turn).nanos();
      return debt != null
          && !debt.admitsNewcomer(nowNanos)
          && !debt.isNewlyFull(nowNanos)
          && debt.routes().contains(ObjectQueues.of(turn).handler());
    }
  }

  /** Makes the calls of a shard. */
  public ShardCalls(ObjectHost host, ShardQueues queues, Dispatchers node) {
    this.host = host;
    this.queues = queues;
    this.node = node;
    // A negative one would take far longer to print.
    series = host.ports().random().nextLong() >>> 1;
    reviewedAtNanos = host.ports().clock().nanos();
  }

  /** For a constructor, on its worker: declares a kind of call. */
  public <Q> Calls<Q> declare(Turn turn, Instance instance, CallKind<Q, ?> kind) {
    LaneOnDemand lane = register(turn, instance, kind);
    return (path, request) ->
        lane.get().start(series, CallPaths.require(path), kind.encode(request));
  }

  /** For a constructor, on its worker: declares a kind of call with whole requests. */
  public <M> HttpCaller<M> declare(Turn turn, Instance instance, HttpCallKind<M> kind) {
    LaneOnDemand lane = register(turn, instance, kind);
    return (request, memo) ->
        lane.get()
            .start(
                series,
                CallPaths.require(request.target()),
                kind.encode(request, memo, turn.wallMillis()));
  }

  /** For a handler, on its worker: ends one of its object's calls without an answer. */
  public static Cancellation cancel(Turn turn, Call handle) {
    turn.state().requireWritable();
    CallId id =
        CallId.of(handle, turn.address())
            .orElseThrow(() -> new IllegalArgumentException("not a call: " + handle.id()));
    return turn.state().callEngine(() -> cancel(turn, id));
  }

  private static Cancellation cancel(Turn turn, CallId id) {
    for (CallLane lane : ObjectQueues.of(turn).consumers(CallLane.class)) {
      PendingCall call = lane.rows().findUnanswered(id.number());
      if (call != null && call.stored().series() == id.series()) {
        awaitFormerOwners(turn, call);
        return lane.cancel(call);
      }
    }
    return Cancellation.TOO_LATE;
  }

  private LaneOnDemand register(Turn turn, Instance instance, AnswerHandler kind) {
    String destination = kind.name().destination();
    Dispatcher dispatcher = node.dispatcherOf(destination);
    if (dispatcher == null) {
      throw new IllegalArgumentException("the application has no destination " + destination);
    }
    Tally tally = queues.tallyOf(destination);
    var lane = new LaneOnDemand(turn, kind.name().text());
    instance.sendsTo(
        () -> lane.refusesTurn() || isFullFor(turn.address(), tally, dispatcher.destination()));
    instance.register(AnswerHandler.class, kind.name().kind(), kind);
    return lane;
  }

  @Override
  public SendBudget sendBudgetOf(ObjectAddress object, Lane lane) {
    return node.sendBudgets().of(object.type(), lane.name());
  }

  @Override
  public QueueConsumer open(ObjectQueues object, Lane lane, SendBudget sendBudget) {
    return new CallLane(
        object,
        lane,
        sendBudget,
        node.dispatcherOf(sendBudget.destination()),
        node.debtOf(sendBudget, host.ports().clock()),
        host);
  }

  @Override
  public boolean holdsBackWrites(ObjectQueues object, long waitedMillis) {
    Turn turn = object.turn();
    for (var kind : node.sendBudgets().ofType(turn.address().type()).entrySet()) {
      CallDebt debt = node.debtOf(kind.getValue(), host.ports().clock());
      if (!debt.admitsNewcomer(object.nanos())
          && debt.isNewlyFull(object.nanos())
          && CallLane.of(turn, kind.getKey()).holdsBackWrites(turn.wallMillis(), waitedMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps the ownership confirmed, and looks for objects whose calls cannot end by themselves. */
  public void tick(long nowNanos) {
    host.ownerConfirmation().tick(node.areBusy() && size() > 0);
    if (host.ownerConfirmation().becomesAlone()) {
      host.onAlone();
    }
    if (nowNanos - reviewedAtNanos >= host.limits().burstNanos()) {
      reviewedAtNanos = nowNanos;
      node.destinations().forEach(it -> stuckCalls.put(it.name(), stuckCallsTo(it)));
      node.sendBudgets().unknown().forEach(this::listAsWaiting);
    }
  }

  /** Takes an earlier owner's answer, or returns false if it should be brought again later. */
  public boolean take(Invocation.Answer invocation) {
    Event postponement = Postponement.passedOn(invocation, node.handoff());
    if (postponement != null) {
      host.deliver(invocation.object(), postponement);
      return true;
    }
    AnswerBudget.Share room = node.answers().shareFor(invocation.object());
    Answer answer = Answer.passedOn(invocation, room, node.handoff());
    if (node.dispatcherOf(answer.destination()) == null) {
      return true;
    }
    boolean fits = room.tryResize(invocation.body().length);
    if (fits) {
      host.deliver(invocation.object(), answer);
    }
    return fits;
  }

  /** Returns the number of calls that this jar has yet to see answered, in memory or not. */
  public long size() {
    return node.destinations().mapToLong(it -> queues.tallyOf(it.name()).backlog()).sum();
  }

  /** Returns the number of calls in doubt, with those whose answers are parked. */
  public long inDoubt() {
    return Stream.concat(
            node.destinations().map(Destination::name),
            node.sendBudgets().unknown().map(SendBudget::destination))
        .mapToLong(it -> queues.tallyOf(it).inDoubt())
        .sum();
  }

  /** On a worker: lists some of the calls of each kind that are failing or in doubt. */
  public List<TroubledCall> troubled(ShardStore store) {
    var found = new TroubledCallScan(queues.ownership(), host.ports().clock().wallMillis());
    WakeRows.forEach(
        store,
        queues.ownership(),
        (object, lanes) -> {
          for (Lane lane : lanes) {
            SendBudget sendBudget =
                lane.kind() == Lane.Kind.CALLS ? sendBudgetOf(object, lane) : null;
            if (sendBudget != null && sendBudget.status() != SendBudget.Status.RETIRED) {
              found.add(object, lane, sendBudget);
            }
          }
        });
    return found.list();
  }

  /** Has a call sent ahead of all others, and says whether it is open and this jar can send it. */
  public void retry(ObjectAddress caller, String id, Consumer<Boolean> found) {
    order(caller, id, found, (_, lane, call) -> lane.sendNow(call));
  }

  /** Ends a call without an answer, and says, once that is durable, whether it was open. */
  public void end(ObjectAddress caller, String id, Consumer<Boolean> ended) {
    order(caller, id, ended, ShardCalls::endUnlessRetired);
  }

  private static boolean endUnlessRetired(Turn turn, CallLane lane, PendingCall call) {
    if (lane.isRetired()) {
      return false;
    }
    lane.giveUp(call);
    awaitFormerOwners(turn, call);
    return true;
  }

  /** A6: nobody may hear that a call is withdrawn while a former owner can still send it. */
  private static void awaitFormerOwners(Turn turn, PendingCall call) {
    if (call.number().ownership() != ObjectQueues.of(turn).latestNumber().ownership()) {
      turn.emit(Output.AFTER_FORMER_OWNERS);
    }
  }

  private void order(
      ObjectAddress caller, String id, Consumer<Boolean> done, CallOrder.Action action) {
    CallId.parse(id)
        .ifPresentOrElse(
            parsed -> host.deliver(caller, new CallOrder(parsed, done, action)),
            () -> done.accept(false));
  }

  private long stuckCallsTo(Destination destination) {
    return host.longStuck().mapToLong(object -> queues.backlogOf(object, destination.name())).sum();
  }

  /** Their calls stay in doubt until a jar comes that can send them, as after a rollback. */
  private void listAsWaiting(SendBudget unknown) {
    String reason = TroubledCallScan.lackOf(unknown);
    queues
        .waitingFor(unknown)
        .limit(WaitingObjects.OBJECTS_MAX)
        .forEach(it -> host.waitingObjects().add(it, new SchemaConflictException(reason)));
  }

  /** Answers that wait for another jar stay in the backlog, and must leave the neighbours room. */
  private boolean isFullFor(ObjectAddress caller, Tally tally, Destination destination) {
    long size = tally.backlog();
    if (size <= destination.backlog() / 2) {
      return false;
    }
    return size - stuckCalls.getOrDefault(destination.name(), 0L) >= destination.backlog()
        || host.waitingObjects().contains(caller);
  }
}
