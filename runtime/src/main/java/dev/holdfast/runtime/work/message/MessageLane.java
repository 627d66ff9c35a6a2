package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.routing.Envelope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One object's messages that have not been accepted yet. It only makes sure that each arrives at
 * least once: the receiver's {@link Inbox} sees to "at most once" and to the order. For the
 * object's worker only.
 *
 * <p>A message joins its receiver's {@link Flight} if it can. Otherwise, or if it fails, it is set
 * aside in the {@link ReceiverQueues}, so that it holds up none for other receivers.
 *
 * <p>E8: a flight begins with its receiver's oldest open message, and skips none. Each attempt
 * names the one before it in the flight, and the receiver waits only for that. So a receiver that
 * has lost messages to an accepted loss (D4) is not asked to wait for them again.
 */
final class MessageLane implements QueueConsumer {

  /** A few hundred slow receivers could otherwise take all of the send budget's room. */
  private static final int CROWDED_FLIGHT_MESSAGES_MAX = 16;

  /** About eight small messages. */
  private static final int WAITING_FLIGHT_BYTES_MAX = 4 << 10;

  /**
   * Messages that were set aside may hold this part of the send budget: half of an object's share.
   */
  private static final int ASIDE_PART = 4;

  private final ObjectQueues queues;
  private final Turn turn;
  private final Lane lane;
  private final SendBudget sendBudget;
  private final MessageBacklog backlog;
  private final Outbox<Outgoing> outbox;
  private final ReceiverQueues aside;
  private final LoopBrake brake;
  private final Flights flights;
  private final FlightSizes sizes = new FlightSizes();

  /** The weight of the messages that are set aside and handed over. */
  private long asideBytes;

  private long reportedItems = -1;
  private boolean asideGoesNext;

  MessageLane(ObjectQueues queues, Lane lane, SendBudget sendBudget, ShardMessages shard) {
    this.queues = queues;
    this.lane = lane;
    this.sendBudget = sendBudget;
    turn = queues.turn();
    backlog = shard.backlog();
    outbox =
        new Outbox<>(queues, lane, sendBudget, shard.dispatcher().open(queues, this::finishAll));
    aside = new ReceiverQueues(turn, lane, outbox);
    flights = new Flights(queues.hashSeed());
    brake = new LoopBrake(queues, shard);
  }

  /** Adds a message from the object whose turn it is, and returns its number. */
  static ItemNumber send(
      Turn turn, ObjectAddress to, Envelope.Kind kind, String handler, byte[] payload) {
    turn.state().requireWritable();
    return turn.state()
        .callEngine(() -> {
          var queues = ObjectQueues.of(turn);
          var lane =
              (MessageLane) queues.consumerOf(queues.queueSet().lane(Lane.Kind.MESSAGES, ""));
          ItemNumber number = queues.nextNumber();
          var message =
              new Envelope(turn.address(), to, number, kind, handler, payload, turn.trace());
          lane.outbox.add(new Outgoing(message, null, false, false), new Outgoing.Row(message));
          lane.brake.onSent(message, lane.lane.items());
          return number;
        });
  }

  /** Returns whether the object whose turn it is must take no message for now. */
  static boolean isResting(Turn turn) {
    List<MessageLane> lanes = ObjectQueues.of(turn).consumers(MessageLane.class);
    return !lanes.isEmpty() && lanes.getFirst().brake.isResting();
  }

  @Override
  public @Nullable Event next(long dueByMillis) {
    boolean hasAside =
        outbox.hasDueRetry(turn.wallMillis()) && asideBytes < sendBudget.bytesMax() / ASIDE_PART;
    if (!(hasAside || outbox.hasReady()) || !outbox.hasRoomForPage()) {
      return null;
    }
    boolean sendsAside = hasAside && (asideGoesNext || !outbox.hasReady());
    asideGoesNext = !sendsAside;
    return sendsAside
        ? (SystemEvent) _ -> sendAside()
        : (SystemEvent) _ -> outbox.sendReady(this::route);
  }

  @Override
  public long dueMillis(long nowMillis) {
    return outbox.dueMillis(nowMillis);
  }

  /** Setting messages aside is left to a turn of its own, since this one may be nearly full. */
  @Override
  public void beforeCommit() {
    if (outbox.hasAdded()) {
      outbox.sendAddedWhile(added -> tryJoinFlight(added.envelope()), _ -> {});
    }
    long heavyItems = backlog.countIfHeavy(lane.items());
    if (heavyItems != reportedItems && !queues.isClosed()) {
      backlog.onChanged(turn.address(), heavyItems);
      reportedItems = heavyItems;
    }
  }

  private void route(ItemNumber number, byte[] row) {
    Envelope message = Outgoing.decode(turn.address(), number, row);
    if (!tryJoinFlight(message)) {
      Flights.Place place = flights.of(message.receiver());
      aside.add(message, !place.flight().isEmpty());
      setFlight(place, place.flight().closed());
    }
  }

  /** E8, for the oldest ready message: it may pass none that is set aside. */
  private boolean tryJoinFlight(Envelope message) {
    Flights.Place place = flights.of(message.receiver());
    boolean joins =
        place.flight().isEmpty()
            ? !aside.has(message.receiver())
            : place.flight().takesMore(flightMax(message.receiver()));
    if (joins) {
      handOver(message, place, false);
    }
    return joins;
  }

  private void sendAside() {
    long dueByMillis = outbox.backoff().dueBy(turn.wallMillis());
    outbox.schedule().readDue(dueByMillis, Outbox.PAGE_ROWS, it -> hasRoomAside() && serve(it));
  }

  /** Begins a flight from a queue, or ends an empty queue. Returns false if it can do neither. */
  private boolean serve(Schedule.Entry queue) {
    ObjectAddress receiver = ReceiverQueues.receiverOf(queue);
    ReceiverQueues.Page page = aside.read(queue, queue.failures() == 0 ? flightMax(receiver) : 1);
    if (page.messages().isEmpty()) {
      outbox.schedule().remove(queue);
      return true;
    }
    boolean hasBegun = send(receiver, page);
    if (hasBegun) {
      outbox.schedule().take(queue);
    }
    return hasBegun;
  }

  /** A receiver that is behind would otherwise idle for a round trip after each flight. */
  private void topUp(ObjectAddress receiver) {
    Flight flight = flights.of(receiver).flight();
    int size = flightMax(receiver);
    // A flight that never landed would keep its room from other receivers.
    if (!flight.isEmpty() && flight.runsLow(size) && !sendBudget.isCrowded()) {
      send(receiver, aside.readAfter(receiver, flight.last(), size - flight.messages()));
    }
  }

  /** Adds a queue's next messages to its flight, and returns whether any could go. */
  private boolean send(ObjectAddress receiver, ReceiverQueues.Page page) {
    List<Envelope> messages = page.messages();
    Flights.Place place = flights.of(receiver);
    int sent = 0;
    // E8: what an earlier activation had in flight is ready again, and may be older than these.
    while (sent < messages.size()
        && hasRoomAside()
        && !outbox.mayHaveReadyBefore(messages.get(sent).number())) {
      handOver(messages.get(sent++), place, true);
    }
    if (sent < messages.size() || page.hasMore()) {
      setFlight(place, place.flight().closed());
    }
    return sent > 0;
  }

  private void handOver(Envelope message, Flights.Place place, boolean isAside) {
    Flight flight = place.flight();
    var attempt = new Outgoing(message, place, isAside, !isAside && canWait(message, flight));
    setFlight(place, flight.with(attempt));
    outbox.handOver(attempt);
    if (isAside) {
      addAsideBytes(attempt.weightBytes());
    }
  }

  /** A wait would slow an exchange of messages, and could fill a busy receiver's flight. */
  private boolean canWait(Envelope message, Flight flight) {
    return message.kind() == Envelope.Kind.MESSAGE
        && !turn.handlesMessage()
        && flight.bytes() + message.payload().length < WAITING_FLIGHT_BYTES_MAX;
  }

  /** The checks have a short loop of their own, in which the messages' cache misses overlap. */
  private void finishAll(List<MessageDispatcher.Finished> outcomes) {
    for (MessageDispatcher.Finished outcome : outcomes) {
      Outgoing attempt = outcome.attempt();
      Invariant.check(
          attempt.isHandedOver() && !attempt.place().flight().isEmpty(),
          "a message that is not in flight has an outcome");
    }
    outcomes.forEach(it -> finish(it.attempt(), it.isAccepted()));
    if (!outbox.schedule().isEmpty()) {
      outcomes.stream()
          .map(it -> it.attempt().envelope().receiver())
          .distinct()
          .forEach(this::topUp);
    }
  }

  private void finish(Outgoing attempt, boolean isAccepted) {
    Envelope message = attempt.envelope();
    Flights.Place place = attempt.place();
    ObjectAddress receiver = place.receiver();
    if (isAccepted) {
      outbox.remove(attempt, attempt.isAside() ? Index.START.address(receiver) : Index.START);
      brake.onAccepted(message);
      sizes.onAccepted(receiver);
    } else if (attempt.isAside()) {
      outbox.takeBack(attempt.number());
    } else {
      aside.add(message, true);
    }
    if (attempt.isAside()) {
      addAsideBytes(-attempt.weightBytes());
    }
    Flight before = place.flight();
    Flight flight = isAccepted ? before.afterAccepting(attempt) : before.afterFailing(attempt);
    setFlight(place, flight);
    if (flight.isEmpty()) {
      if (flight.hasSuccess() && flight.hasFailure()) {
        sizes.onPartlyTaken(receiver);
      }
      aside.onLanded(receiver, flight);
    }
  }

  private int flightMax(ObjectAddress receiver) {
    int size = sizes.of(receiver);
    return sendBudget.isCrowded() ? Math.min(size, CROWDED_FLIGHT_MESSAGES_MAX) : size;
  }

  private boolean hasRoomAside() {
    return asideBytes < sendBudget.bytesMax() / ASIDE_PART && outbox.hasRoom();
  }

  private void addAsideBytes(long change) {
    long before = asideBytes;
    queues.queueSet().onUndo(() -> asideBytes = before);
    asideBytes += change;
  }

  private void setFlight(Flights.Place place, Flight flight) {
    Flight before = place.flight();
    queues.queueSet().onUndo(() -> flights.set(place, before));
    flights.set(place, flight);
  }
}
