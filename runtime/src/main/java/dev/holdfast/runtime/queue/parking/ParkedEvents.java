package dev.holdfast.runtime.queue.parking;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Lists, retries and drops the parked events of one shard's objects. An object has a record in the
 * shard's head until a {@link ParkedReplay} ends that left nothing for another jar, so that a new
 * owner starts it again. For the loop only, but where a method says otherwise.
 */
public final class ParkedEvents {
  private static final int OBJECTS_LISTED_MAX = 200;
  private static final int LISTED_PER_OBJECT_MAX = 5;
  private static final int COUNTED_PER_OBJECT_MAX = 1000;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ObjectHost host;
  private final Keepers keepers;
  private final Map<ObjectAddress, ParkedReplay> underWay = new ConcurrentHashMap<>();
  private final ArrayDeque<Paused> paused = new ArrayDeque<>();
  private final SequencedSet<ObjectAddress> ended = new LinkedHashSet<>();

  private record Paused(ParkedReplay replay, long untilNanos) {}

  /** Takes over the shard's parked events, and the replays that earlier owners left. */
  public ParkedEvents(ObjectHost host, Head head, Keepers keepers) {
    this.host = host;
    this.keepers = keepers;
    for (ObjectAddress object : head.objectsUnder(Layout.REPLAYS)) {
      var replay = new ParkedReplay(this, object);
      underWay.put(object, replay);
      paused.add(new Paused(replay, host.ports().clock().nanos()));
    }
  }

  /** On a worker: lists a few events of each object, so that no object's can hide another's. */
  public static List<ParkedEvent> list(ShardStore store) {
    var found = new ArrayList<ParkedEvent>();
    Key from = Layout.ATTENTION;
    for (int objects = 0; objects < OBJECTS_LISTED_MAX; ) {
      var first = store.scan(from, Layout.ATTENTION.end(), 1).list();
      if (first.isEmpty()) {
        break;
      }
      ObjectAddress object = Layout.objectOf(first.getFirst().getKey());
      objects += found.addAll(eventsOf(object, store)) ? 1 : 0;
      from = Layout.qualify(object, Layout.ATTENTION).end();
    }
    return found;
  }

  /** Carries on the replays that have waited, and forgets those that have ended. */
  public void tick(long nowNanos) {
    while (!paused.isEmpty() && nowNanos - paused.peek().untilNanos >= 0) {
      proceed(paused.remove().replay);
    }
    while (!ended.isEmpty() && host.ownership().hasRoom()) {
      host.ownership().append(new Changes().delete(recordOf(ended.removeFirst())).toBytes());
    }
  }

  /** Returns whether {@link #tick} has nothing to wait for. */
  public boolean isAtRest() {
    return paused.isEmpty() && ended.isEmpty();
  }

  /**
   * Tries each of an object's parked events, from the first, in place of any replay that is under
   * way. Those that throw again stay parked.
   */
  public void retry(ObjectAddress object) {
    var replay = new ParkedReplay(this, object);
    ended.remove(object);
    if (underWay.put(object, replay) == null) {
      host.ownership().append(new Changes().put(recordOf(object), new byte[0]).toBytes());
    }
    // Only once the caller has let the object run, or an event could be parked behind its back.
    host.ports().loop().execute(() -> proceed(replay));
  }

  /**
   * For any thread: returns whether an object's parked events are being retried. They keep their
   * place: meanwhile no timer of the object fires, and no message joins those that are parked.
   */
  public boolean isRetrying(ObjectAddress object) {
    return !underWay.isEmpty() && underWay.containsKey(object);
  }

  /**
   * Deletes one parked event without handling it. Doing so again deletes no other.
   *
   * @param dropped runs as that turn passes the gate
   */
  public void drop(ObjectAddress object, String name, Runnable dropped) {
    host.deliver(object, new Drop(keepers, name, dropped));
  }

  /** For any thread. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(ParkedReplay replay) {
    return underWay.get(replay.object()) == replay;
  }

  void pause(ParkedReplay replay) {
    paused.add(new Paused(replay, host.ports().clock().nanos() + PAUSE_NANOS));
  }

  void end(ParkedReplay replay) {
    if (underWay.remove(replay.object(), replay) && !replay.needsAnotherJar()) {
      ended.add(replay.object());
    }
    // Its timers and requests have been waiting for this.
    host.deliver(replay.object(), SystemEvent.NUDGE);
  }

  ObjectHost host() {
    return host;
  }

  Keepers keepers() {
    return keepers;
  }

  private void proceed(ParkedReplay replay) {
    if (!host.isFenced()) {
      host.deliver(replay.object(), replay);
    }
  }

  private static byte[] recordOf(ObjectAddress object) {
    return Layout.REPLAYS.address(object).bytes();
  }

  private static List<ParkedEvent> eventsOf(ObjectAddress object, ShardStore store) {
    Key notices = Layout.qualify(object, Notice.ALL);
    var events = new ArrayList<ParkedEvent>();
    int[] counted = {0};
    store.scan(
        notices,
        notices.end(),
        (_, value) -> {
          Notice notice = Notice.decode(value);
          if (events.size() < LISTED_PER_OBJECT_MAX) {
            events.add(
                new ParkedEvent(object, notice.label().name(), notice.waiting(), notice.failure()));
          } else {
            ParkedEvent last = events.removeLast();
            long waiting = last.waiting() + notice.waiting();
            events.add(new ParkedEvent(object, last.event(), waiting, last.failure()));
          }
          return ++counted[0] < COUNTED_PER_OBJECT_MAX;
        });
    return events;
  }

  private record Drop(Keepers keepers, String name, Runnable dropped) implements SystemEvent {
    @Override
    public void run(Turn turn) {
      Notice notice = Notice.find(turn, name);
      if (notice != null && notice.label().name().equals(name)) {
        Notice.remove(turn, name);
        keepers.drop(turn, notice);
      }
      turn.emit(dropped::run);
    }
  }
}
