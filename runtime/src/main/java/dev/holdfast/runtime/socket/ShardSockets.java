package dev.holdfast.runtime.socket;

import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.forward.Sender;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.timer.ShardTimers;
import dev.holdfast.runtime.turn.Instance;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Sink;
import dev.holdfast.runtime.turn.Turn;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The owner's end of the sockets of one shard's objects, for one ownership. */
public final class ShardSockets {
  /** The method of a request that carries a session's inputs. No route has it. */
  public static final String METHOD = "SOCKET";

  /**
   * A session that has sent nothing for this long is ended. Its node may be away for ten seconds,
   * its last heartbeat may be two older, and the first second may be counted at once.
   */
  private static final int SILENCE_SECONDS = 13;

  /** What is added to the time for which a handshake can come again. */
  private static final int MEMORY_SLACK_SECONDS = 4;

  private final ObjectHost host;
  private final FrameSender frames;
  private final String timeline;
  private final BooleanSupplier shortOfDisk;
  private final Set<String> types;
  private final Sink<Release> sink = this::release;
  private final ConcurrentMap<ObjectAddress, ConcurrentMap<Long, OwnerSession>> sessions =
      new ConcurrentHashMap<>();

  private final WaitingStreams waiting = new WaitingStreams();

  /**
   * S3: for how long a silent session is remembered. Only its first handshakes could pass for a new
   * session's. Its node sends those until their deadline, and the forwarder for one more.
   */
  private final long memorySeconds;

  private long streams;
  private long awaitedRound;
  private long countedAtNanos;

  /** The seconds in which this owner could have heard a heartbeat. An outage counts as one. */
  private volatile long second;

  /**
   * @param shortOfDisk asked by workers. While it holds, sockets are refused and messages wait.
   * @param types those whose objects may have sockets
   */
  public ShardSockets(
      ObjectHost host,
      FrameSender frames,
      String timeline,
      BooleanSupplier shortOfDisk,
      Set<String> types) {
    this.host = host;
    this.frames = frames;
    this.timeline = timeline;
    this.shortOfDisk = shortOfDisk;
    this.types = types;
    long repeatSeconds = 2 * TimeUnit.NANOSECONDS.toSeconds(host.limits().deadlineNanos());
    memorySeconds = Math.max(SILENCE_SECONDS, repeatSeconds) + MEMORY_SLACK_SECONDS;
    countedAtNanos = host.ports().clock().nanos();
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
            new Sweep(turn, this, ShardTimers.family(turn, name), true).run();
          } else {
            onClose.accept(new Socket(timer));
          }
        };
    var _ = ShardTimers.declare(turn, instance, name, onTimer);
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

  /** For the loop: takes a request whose method is {@link #METHOD}. */
  public void receive(ObjectRequest request, Sender done) {
    InputBatch batch = InputBatch.of(request);
    ObjectAddress object = request.object();
    OwnerSession session = sessionOf(object, batch.session());
    session.heardAtSecond = second;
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
    Ownership ownership = host.ownership();
    if (nowNanos - countedAtNanos < TimeUnit.SECONDS.toNanos(1)
        || ownership.confirmedRound() < awaitedRound
        || ownership.isAtStandstill()
        || ownership.isPaused()) {
      return;
    }
    countedAtNanos = nowNanos;
    if (!sessions.isEmpty()) {
      // An owner that is cut off and idle would not notice that the silence is its own.
      awaitedRound = ownership.nextRound();
    }
    long now = second + 1;
    second = now;
    if (now == 1 && !types.isEmpty()) {
      host.read(this::inheritSessions, _ -> {});
    }
    sessions.forEach((object, known) -> {
      if (known.values().stream().anyMatch(this::isSilent)) {
        onSilence(object, known.values());
      }
    });
  }

  /** G4: drops all that waits to be sent. */
  public void fence() {
    waiting.fence();
  }

  /** For any thread. */
  boolean isSilent(OwnerSession session) {
    return second - session.heardAtSecond >= SILENCE_SECONDS;
  }

  /** For any thread: returns whether none of a session's inputs can come again. */
  boolean mayForget(OwnerSession session) {
    return second - session.heardAtSecond >= memorySeconds;
  }

  /** One sweep ends a silent session, and a later one deletes its row. */
  private boolean awaitsSweep(OwnerSession session) {
    long sweptAfter = session.sweptAtSecond - session.heardAtSecond;
    return isSilent(session) && sweptAfter < (mayForget(session) ? memorySeconds : SILENCE_SECONDS);
  }

  private void onSilence(ObjectAddress object, Collection<OwnerSession> known) {
    long now = second;
    if (known.stream().anyMatch(this::awaitsSweep)) {
      host.offer(object, new SilenceEvent(this, () -> known.forEach(it -> it.sweptAtSecond = now)));
    } else {
      sessions.computeIfPresent(
          object,
          (_, byId) -> {
            byId.values().stream().filter(this::mayForget).forEach(it -> it.stream.end());
            // A batch that was sent in time may have waited in a link for longer still.
            byId.values().removeIf(it -> now - it.heardAtSecond >= memorySeconds + SILENCE_SECONDS);
            return byId.isEmpty() ? null : byId;
          });
    }
  }

  /** On a worker. A node that died with the last owner would otherwise never be missed. */
  private boolean inheritSessions(ShardStore store) {
    WakeRows.forEach(
        store,
        0,
        (object, _) -> {
          if (types.contains(object.type())) {
            SocketRows.sessionIdsIn(store, object).forEach(id -> sessionOf(object, id));
          }
        });
    return true;
  }

  /** For any thread. A session that this ownership has not heard from counts as heard just now. */
  OwnerSession sessionOf(ObjectAddress object, long id) {
    return sessions
        .computeIfAbsent(object, _ -> new ConcurrentSkipListMap<>())
        .computeIfAbsent(id, _ -> new OwnerSession(id, frames, second));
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

  long second() {
    return second;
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
        attach,
        passed ->
            host.soon(() -> host.offer(attach.object(), new CatchUpEvent(this, session, passed))));
  }

  private void release(List<Release> batch) {
    ObjectAddress object = batch.getFirst().object();
    Map<Long, OwnerSession> known = sessions.get(object);
    List<OwnerSession> all = known == null ? List.of() : List.copyOf(known.values());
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
