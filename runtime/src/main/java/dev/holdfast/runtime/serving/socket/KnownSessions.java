package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.state.ShardStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** S3: the sessions that one ownership knows. It has the silent ones swept, and forgets them. */
final class KnownSessions {
  /** What is added to the time for which a handshake can come again. */
  private static final int MEMORY_SLACK_SECONDS = 4;

  /**
   * This much silence ends a session even if part of it was an outage, so that the next count comes
   * within 20 s of its node's death. A node that lives is about to give the session up itself.
   */
  private static final long UNHEARD_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(18_750);

  /** A later end of an outage would leave living nodes too little time to be heard. */
  private static final long OUTAGE_END_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(16_750);

  private final ObjectHost host;
  private final SocketSessions node;
  private final Set<String> types;
  private final Function<Output, SilenceEvent> sweeper;
  private final ConcurrentMap<ObjectAddress, ConcurrentMap<Long, OwnerSession>> sessions =
      new ConcurrentHashMap<>();

  /**
   * For how long a silent session is remembered. Only its first handshakes could pass for a new
   * session's. Its node sends those until their deadline, and the forwarder for one more.
   */
  private final long memorySeconds;

  private final long beganAtNanos;
  private long awaitedRound;
  private long countedAtNanos;
  private long outageEndedAtNanos;

  /** The seconds in which this owner could have heard a heartbeat. An outage counts as one. */
  private volatile long second;

  /**
   * @param types those whose objects may have sockets
   */
  KnownSessions(
      ObjectHost host,
      SocketSessions node,
      Set<String> types,
      Function<Output, SilenceEvent> sweeper) {
    this.host = host;
    this.node = node;
    this.types = types;
    this.sweeper = sweeper;
    long repeatSeconds = 2 * TimeUnit.NANOSECONDS.toSeconds(host.limits().deadlineNanos());
    memorySeconds = Math.max(Silence.SECONDS_MAX, repeatSeconds) + MEMORY_SLACK_SECONDS;
    beganAtNanos = host.ports().clock().nanos();
    countedAtNanos = beganAtNanos;
    outageEndedAtNanos = beganAtNanos;
  }

  /** For the loop: returns the session of a batch that has just come. */
  OwnerSession heard(ObjectAddress object, long id) {
    OwnerSession session =
        byId(object)
            .computeIfAbsent(
                id,
                _ -> {
                  // No worker may see it as silent since this ownership began.
                  var fresh = new OwnerSession(id, 0, beganAtNanos);
                  fresh.silence.breakAt(second);
                  return fresh;
                });
    session.silence.breakAt(second);
    session.heardAtNanos = host.ports().clock().nanos();
    return session;
  }

  /** For any thread: returns the session of a row, which may be an earlier owner's. */
  OwnerSession stored(ObjectAddress object, SocketRows.Session row) {
    return byId(object)
        .computeIfAbsent(
            row.id(),
            id -> {
              var inherited = new OwnerSession(id, row.silentSeconds(), beganAtNanos);
              inherited.entry = row.entry();
              return inherited;
            });
  }

  /** Within a turn: comes to know all of its object's stored sessions. */
  void learnOf(Turn turn) {
    var rows = new SocketRows(turn.state());
    if (rows.summary().sessions() > 0) {
      rows.sessions().forEach(row -> stored(turn.address(), row));
    }
  }

  List<OwnerSession> of(ObjectAddress object) {
    Map<Long, OwnerSession> known = sessions.get(object);
    return known == null ? List.of() : List.copyOf(known.values());
  }

  /** For any thread. */
  long second() {
    return second;
  }

  /** For any thread: returns whether none of a session's inputs can come again. */
  boolean mayForget(OwnerSession session) {
    return session.silence.ownSecondsAt(second) >= memorySeconds;
  }

  /** For the loop. */
  void tick(long nowNanos) {
    Ownership ownership = host.ownership();
    if (nowNanos - countedAtNanos < TimeUnit.SECONDS.toNanos(1)
        || ownership.confirmedRound() < awaitedRound
        || ownership.isAtStandstill()
        || ownership.isPaused()) {
      return;
    }
    if (nowNanos - countedAtNanos >= TimeUnit.SECONDS.toNanos(2)) {
      outageEndedAtNanos = nowNanos;
    }
    countedAtNanos = nowNanos;
    long now = second + 1;
    boolean inherits = now == 1 && !types.isEmpty();
    if (inherits || !sessions.isEmpty()) {
      // An owner that is cut off and idle would not notice that the silence is its own.
      awaitedRound = ownership.nextRound();
    }
    second = now;
    if (inherits) {
      host.read(this::inherit, _ -> {});
    }
    sessions.forEach((object, known) -> review(object, known.values(), now));
  }

  /** For the loop. Seconds are counted even with no session, since a turn may find a stored one. */
  long restNanos(long nowNanos) {
    return types.isEmpty() && sessions.isEmpty()
        ? Long.MAX_VALUE
        : countedAtNanos + TimeUnit.SECONDS.toNanos(1) - nowNanos;
  }

  private void review(ObjectAddress object, Collection<OwnerSession> known, long now) {
    known.forEach(it -> lookForDeath(it, now));
    if (known.stream().anyMatch(it -> stageAt(it, now) > stageAt(it, it.sweptAtSecond))) {
      host.offer(object, sweeper.apply(() -> known.forEach(it -> it.sweptAtSecond = now)));
    } else if (known.stream().anyMatch(this::mayForget)) {
      sessions.computeIfPresent(
          object,
          (_, byId) -> {
            byId.values().stream().filter(this::mayForget).forEach(it -> it.stream.end());
            // A batch that was sent in time may have waited in a link for longer still.
            byId.values()
                .removeIf(
                    it -> it.silence.ownSecondsAt(now) >= memorySeconds + Silence.SECONDS_MAX);
            return byId.isEmpty() ? null : byId;
          });
    }
  }

  /** An outage stops the count, but a session also ends by the clock, or with its node's run. */
  private void lookForDeath(OwnerSession session, long now) {
    if (session.silence.isTooLongAt(now)) {
      return;
    }
    EntryRun entry = session.entry;
    boolean isOverdue =
        countedAtNanos - session.heardAtNanos >= UNHEARD_NANOS_MAX
            && outageEndedAtNanos - session.heardAtNanos <= OUTAGE_END_NANOS_MAX;
    if (isOverdue || (entry != null && node.hasEnded(entry))) {
      session.silence.makeFinalAt(now);
    } else if (entry != null && session.silence.toStoreAt(now) > 0) {
      node.askAfter(entry);
    }
  }

  /** It rises whenever a sweep is due: to store a silence, to end it, and to delete its row. */
  private int stageAt(OwnerSession session, long atSecond) {
    Silence silence = session.silence;
    if (silence.ownSecondsAt(atSecond) >= memorySeconds) {
      return Integer.MAX_VALUE;
    }
    return silence.isTooLongAt(atSecond) ? Silence.SECONDS_MAX : silence.toStoreAt(atSecond);
  }

  /** On a worker. A node that died with the last owner would otherwise never be missed. */
  private boolean inherit(ShardStore store) {
    Consumer<ObjectAddress> heir =
        object -> {
          if (types.contains(object.type())) {
            SocketRows.sessionsIn(store, object).forEach(row -> stored(object, row));
          }
        };
    WakeRows.forEach(store, 0, (object, _) -> heir.accept(object));
    SocketRows.forEachWithRemains(store, heir);
    return true;
  }

  private ConcurrentMap<Long, OwnerSession> byId(ObjectAddress object) {
    return sessions.computeIfAbsent(object, _ -> new ConcurrentSkipListMap<>());
  }
}
