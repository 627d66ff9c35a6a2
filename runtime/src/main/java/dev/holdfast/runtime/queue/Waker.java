package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.admission.AlarmRoom;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.ShardStore;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Wakes a shard's objects, in memory or not, by one rule: when a lane's time has come and its send
 * budget has room. For the loop only, but where a method says otherwise.
 */
final class Waker {
  /** Bounds the objects that wait to be loaded, for each send budget. */
  private static final int WAKING_MAX = 256;

  /** A pass over the wake rows begins this long before its alarms are needed. */
  private static final long LOOK_AHEAD_MILLIS = 3_000;

  /** It is cheaper to wait out a smaller step of the clock than to wake every object. */
  private static final long SET_BACK_MILLIS_MIN = 1_000;

  /** A wake queue takes at most about a sixth of a send budget's room. */
  private static final int BUDGET_BYTES_PER_ALARM = 1024;

  /** A wake queue with more is soon told when other shards want their share of the node's room. */
  private static final int FEW_SLEEPERS = 16;

  private static final long FIT_MILLIS = 200;

  private final ObjectHost host;
  private final ShardQueues shard;
  private final AlarmRoom room;
  private final Map<SendBudget, Line> lines = new LinkedHashMap<>();
  private int wakeQueuesCounted;
  private boolean hasScanned;
  private boolean isScanning;
  private long lookedAtMillis;

  /**
   * One send budget's wake queue, and the objects that have been woken for it and have yet to run.
   */
  private final class Line {
    final SendBudget sendBudget;
    final WakeQueue wakeQueue = new WakeQueue(Waker.this::sleepersMax);
    final Set<ObjectAddress> waking = new LinkedHashSet<>();

    Line(SendBudget sendBudget) {
      this.sendBudget = sendBudget;
    }

    void wakeDue() {
      long nowMillis = host.ports().clock().wallMillis();
      while (waking.size() < WAKING_MAX && sendBudget.hasRoomAfter(waking.size())) {
        ObjectAddress object = wakeQueue.firstDue(nowMillis);
        if (object == null) {
          return;
        }
        wakeQueue.remove(object);
        // One that is in memory may be busy for long, and must then keep no other asleep.
        if (sendBudget != SendBudget.TIMERS || !shard.isActive(object)) {
          waking.add(object);
        }
        host.deliver(object, new WakeUp(this));
      }
    }

    /** On the object's worker. */
    private void onAwake(Turn turn) {
      ObjectQueues.of(turn).onWoken(sendBudget);
      host.soon(() -> {
        if (waking.remove(turn.address())) {
          wakeDue();
          scanIfNeeded();
        }
      });
    }
  }

  private record WakeUp(Line line) implements SystemEvent {
    @Override
    public void run(Turn turn) {
      line.onAwake(turn);
    }

    /** An object that has requests to run looks at its timers before each. */
    @Override
    public boolean canWait() {
      return line.sendBudget == SendBudget.TIMERS;
    }
  }

  Waker(ObjectHost host, ShardQueues shard) {
    this.host = host;
    this.shard = shard;
    room = host.room().alarms();
  }

  void advance() {
    noticeSetBack();
    int wakeQueues = 0;
    for (Line line : lines.values()) {
      line.waking.removeIf(host::isStuck);
      line.wakeDue();
      wakeQueues += line.wakeQueue.fit() ? 1 : 0;
    }
    scanIfNeeded();
    // A scan fills wake queues of its own.
    count(isScanning ? wakeQueues + 1 : wakeQueues);
  }

  /** G4: leaves the shard's room to the others. */
  void fence() {
    count(0);
  }

  private void count(int wakeQueues) {
    if (wakeQueues != wakeQueuesCounted) {
      room.addWakeQueues(wakeQueues - wakeQueuesCounted);
      wakeQueuesCounted = wakeQueues;
    }
  }

  /** For any thread. */
  private int sleepersMax() {
    long forSendBudget = host.limits().windowBytes() / BUDGET_BYTES_PER_ALARM;
    return Math.clamp(Math.min(forSendBudget, room.alarmsForEach()), 2, 1 << 20);
  }

  boolean isBusy() {
    return isScanning || lines.values().stream().anyMatch(line -> !line.waking.isEmpty());
  }

  /** Only timers are slept through. Other work also waits for room, of which nobody tells. */
  long restNanos() {
    if (isBusy()) {
      return 0;
    }
    long nowMillis = host.ports().clock().wallMillis();
    long restMillis = Long.MAX_VALUE;
    for (Line line : lines.values()) {
      long neededMillis = line.wakeQueue.neededByMillis(LOOK_AHEAD_MILLIS);
      if (neededMillis != Lane.NEVER) {
        boolean isLater = line.sendBudget == SendBudget.TIMERS && neededMillis > nowMillis;
        restMillis = Math.min(restMillis, isLater ? neededMillis - nowMillis : 0);
      }
      if (line.wakeQueue.sleepers() > FEW_SLEEPERS) {
        restMillis = Math.min(restMillis, FIT_MILLIS);
      }
    }
    return TimeUnit.MILLISECONDS.toNanos(restMillis);
  }

  /** For any thread: has an object woken at a time, unless it will be earlier. */
  void setAlarm(ObjectAddress object, SendBudget sendBudget, long millis, long reckonedAtMillis) {
    host.soon(() -> {
      long nowMillis = host.ports().clock().wallMillis();
      boolean missedSetBack = nowMillis < reckonedAtMillis;
      lineOf(sendBudget)
          .wakeQueue
          .add(object, missedSetBack ? nowMillis : millis, shard.isActive(object));
    });
  }

  /** For any thread. Once the activation that asks is closed, the alarm may be its successor's. */
  void clearAlarm(ObjectAddress object, SendBudget sendBudget, BooleanSupplier isClosed) {
    host.soon(() -> {
      if (!isClosed.getAsBoolean()) {
        lineOf(sendBudget).wakeQueue.remove(object);
      }
    });
  }

  /** E9: an object whose work is due keeps its place in the line. */
  void onEvicted(ObjectAddress object, Map<SendBudget, Long> dueMillisByBudget) {
    long nowMillis = host.ports().clock().wallMillis();
    dueMillisByBudget.forEach((sendBudget, millis) -> {
      WakeQueue wakeQueue = lineOf(sendBudget).wakeQueue;
      if (millis > nowMillis) {
        wakeQueue.remove(object);
      }
      wakeQueue.add(object, Math.max(millis, nowMillis), false);
    });
  }

  /** At rest: the object has an alarm for its first timer's time, and one for any other work. */
  void checkAlarm(ObjectAddress object, Lane lane, SendBudget sendBudget) {
    if (sendBudget.status() != SendBudget.Status.OPEN || lane.dueMillis() == Lane.NEVER) {
      return;
    }
    Line line = lines.get(sendBudget);
    long alarmMillis = line == null ? Lane.NEVER : line.wakeQueue.heededByMillis(object);
    Invariant.check(alarmMillis != Lane.NEVER, object + " has no alarm for its " + lane.kind());
    if (lane.kind() == Lane.Kind.TIMERS) {
      long dueMillis = Math.max(lane.dueMillis(), new Schedule(lane).readFirstMillis());
      Invariant.check(alarmMillis <= dueMillis, object + "'s alarm is later than its timer");
    }
  }

  Stream<ObjectAddress> waitingFor(SendBudget sendBudget) {
    Line line = lines.get(sendBudget);
    return line == null ? Stream.empty() : line.wakeQueue.objects();
  }

  /**
   * A back-off must not wait for a clock that has been set back, so each object is woken once, to
   * reckon its alarm anew. A scan under way may bring alarms by the old time.
   */
  private void noticeSetBack() {
    long nowMillis = host.ports().clock().wallMillis();
    if (nowMillis >= lookedAtMillis) {
      lookedAtMillis = nowMillis;
    } else if (!isScanning && lookedAtMillis - nowMillis > SET_BACK_MILLIS_MIN) {
      lookedAtMillis = nowMillis;
      lines.values().forEach(line -> line.wakeQueue.bringForward(nowMillis));
    }
  }

  private Line lineOf(SendBudget sendBudget) {
    return lines.computeIfAbsent(sendBudget, Line::new);
  }

  private void scanIfNeeded() {
    if (isScanning || (hasScanned && !lacksAlarms())) {
      return;
    }
    hasScanned = true;
    isScanning = true;
    lines.values().forEach(line -> line.wakeQueue.onScanBegun());
    host.read(
        this::findEarliest,
        found -> {
          isScanning = false;
          found.forEach((sendBudget, wakeQueue) ->
              lineOf(sendBudget).wakeQueue.merge(wakeQueue, shard::isActive));
          advance();
        });
  }

  private boolean lacksAlarms() {
    long neededMillis = host.ports().clock().wallMillis() + LOOK_AHEAD_MILLIS;
    for (Line line : lines.values()) {
      // A scan would only find those again that are still on their way.
      if (line.waking.size() <= sleepersMax() / 2 && line.wakeQueue.needsScanBy(neededMillis)) {
        return true;
      }
    }
    return false;
  }

  /** On a worker. */
  private Map<SendBudget, WakeQueue> findEarliest(ShardStore store) {
    var found = new LinkedHashMap<SendBudget, WakeQueue>();
    long nowMillis = host.ports().clock().wallMillis();
    shard.scan(
        store,
        (object, lane) -> {
          SendBudget sendBudget = shard.factoryOf(lane.kind()).sendBudgetOf(object, lane);
          long millis =
              sendBudget.status() == SendBudget.Status.OPEN
                  ? Math.min(lane.dueMillis(), Backoff.reviewMillis(lane, nowMillis))
                  : lane.dueMillisWithout(sendBudget);
          found
              .computeIfAbsent(sendBudget, _ -> new WakeQueue(this::sleepersMax))
              .add(object, millis, false);
        });
    return found;
  }
}
