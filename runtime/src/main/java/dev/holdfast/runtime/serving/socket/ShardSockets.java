package dev.holdfast.runtime.serving.socket;

import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Sink;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Sender;
import dev.holdfast.runtime.work.timer.ShardTimers;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The owner's end of the sockets of one shard's objects, for one ownership. */
public final class ShardSockets {
  private final ObjectHost host;
  private final SocketSessions node;
  private final String timeline;
  private final BooleanSupplier shortOfDisk;
  private final Sink<Release> sink = this::release;
  private final KnownSessions sessions;
  private final WaitingStreams waiting = new WaitingStreams();
  private long streams;

  /**
   * @param shortOfDisk asked by workers. While it holds, sockets are refused and messages wait.
   * @param types those whose objects may have sockets
   */
  public ShardSockets(
      ObjectHost host,
      SocketSessions node,
      String timeline,
      BooleanSupplier shortOfDisk,
      Set<String> types) {
    this.host = host;
    this.node = node;
    this.timeline = timeline;
    this.shortOfDisk = shortOfDisk;
    sessions = new KnownSessions(host, node, types, done -> new SilenceEvent(this, done));
  }

  /** For a constructor: declares the object's sockets. */
  public Sockets declare(
      Turn turn,
      Instance instance,
      String name,
      BiConsumer<Socket, SocketMessage> onMessage,
      Consumer<Socket> onClose) {
    Consumer<String> onTimer =
        timer -> {
          if (timer.equals(Sweep.TIMER)) {
            turn.markAsChore();
            new Sweep(turn, this, ShardTimers.family(turn, name), true).run();
          } else {
            onClose.accept(new Socket(timer));
          }
        };
    var _ = ShardTimers.declare(turn, instance, name, onTimer);
    // In format 6, nothing else may lead a new owner to the sessions of an object with no timer.
    turn.uncharged(() -> sessions.learnOf(turn));
    var sockets = new ObjectSockets(turn, this, name, onMessage);
    return instance.register(ObjectSockets.class, ObjectSockets.DECLARATION, sockets);
  }

  /** Within a turn that deletes its object: has its sockets go too. */
  public void deleteAll(Turn turn) {
    SocketRows.Summary summary = new SocketRows(turn.state()).summary();
    if (summary.sessions() > 0
        || summary.trimmed() < summary.last()
        || turn.instance().declares(ObjectSockets.class, ObjectSockets.DECLARATION)) {
      SocketTurn.of(turn, this).delete();
    }
  }

  /** For the loop: takes a request whose method is {@link ObjectRequest#SOCKET}. */
  public void receive(ObjectRequest request, Sender done) {
    InputBatch batch = InputBatch.of(request);
    ObjectAddress object = request.object();
    OwnerSession session = sessions.heard(object, batch.session());
    if (session.entry == null) {
      session.entry = node.latestRunOf(batch.node());
    }
    session.delivered = Math.max(session.delivered, batch.delivered());
    if (batch.attachment() > session.attachment) {
      session.attachment = batch.attachment();
      host.offer(object, new AttachEvent(this, session, batch));
    }
    // Repeats are left out, or they would use up the room that an overloaded object has.
    long committed = session.committed;
    long number = batch.first();
    for (Input input : batch.inputs()) {
      if (number > committed) {
        host.offer(object, new InputEvent(this, session, batch, number, input));
      }
      number++;
    }
    host.offer(object, new ReceiptEvent(this, session, batch, done));
  }

  /** For the loop: has silent sessions ended, and later forgets them. */
  public void tick(long nowNanos) {
    waiting.tick();
    sessions.tick(nowNanos);
  }

  /** For the loop: returns for how long {@link #tick} has nothing to do. */
  public long restNanos(long nowNanos) {
    return waiting.isEmpty() ? sessions.restNanos(nowNanos) : 0;
  }

  /** G4: drops all that waits to be sent. */
  public void fence() {
    waiting.fence();
  }

  KnownSessions sessions() {
    return sessions;
  }

  /** Returns whether the stored format has a place for what a new owner should inherit. */
  boolean mayBequeath() {
    return host.ports().format().getAsInt() >= SocketRows.BEQUEST_FORMAT;
  }

  /** Returns whether the object still stands by the session that a batch is of. */
  boolean owesStream(InputBatch batch, SocketRows.@Nullable Session stored) {
    return stored == null
        ? batch.birth() == 0
        : stored.isOwedDeliveriesIn(timeline)
            && (batch.birth() == 0 || batch.birth() == stored.birth());
  }

  boolean refusesWrites(Turn turn) {
    return shortOfDisk.getAsBoolean() || turn.instance().isBacklogged();
  }

  String timeline() {
    return timeline;
  }

  void emit(Turn turn, Release release) {
    turn.emit(sink, release, release.weightBytes());
  }

  private void beginStream(Release.Attach attach) {
    OwnerSession session = attach.session();
    session.stream.begin(
        new StreamPosition(host.ownership().epoch(), ++streams, 0),
        node.outflowTo(attach.node()),
        attach.missed(),
        passed ->
            host.soon(() -> host.offer(attach.object(), new CatchUpEvent(this, session, passed))));
  }

  private void release(List<Release> batch) {
    ObjectAddress object = batch.getFirst().object();
    List<OwnerSession> all = sessions.of(object);
    for (Release release : batch) {
      switch (release) {
        case Release.Turned(_, Delivery delivery, OwnerSession from, long input) -> {
          for (int i = 0; i < all.size() && !delivery.directives().isEmpty(); i++) {
            all.get(i).stream.add(delivery);
          }
          if (from != null) {
            from.onReleased(input);
          }
        }
        case Release.Attach attach -> beginStream(attach);
        case Release.CatchUp(_, OwnerSession session, Missed missed) ->
            session.stream.catchUp(missed);
        case Release.Detach(_, OwnerSession session) -> session.stream.end();
        case Release.Answer(_, OwnerSession session, long handled, Sender done) -> {
          session.onReleased(handled);
          session.stream.flush();
          done.accept(new Outcome.Answered(session.receipt().toResponse()));
        }
        case Release.Ended(_, Sender done) -> done.accept(new Outcome.Answered(Receipt.ENDED));
      }
    }
    for (OwnerSession session : all) {
      session.stream.flush();
      if (session.stream.unsentBytes() > 0) {
        waiting.add(session.stream, host.heldOutputsOf(object));
      }
    }
  }
}
