package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.admission.AlarmRoom;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Wakes a shard's objects, in memory or not, by one rule: when a lane's time has come and its
 * outlet has room. For the loop only, but where a method says otherwise.
 */
final class Waker {
  /** Bounds the objects that wait to be loaded, for each outlet. */
  private static final int WAKING_MAX = 256;

  /** A pass over the wake rows begins this long before its alarms are needed. */
  private static final long LOOK_AHEAD_MILLIS = 3_000;

  /** It is cheaper to wait out a smaller step of the clock than to wake every object. */
  private static final long SET_BACK_MILLIS_MIN = 1_000;

  /** An agenda takes at most about a sixth of an outlet's room. */
  private static final int OUTLET_BYTES_PER_ALARM = 1024;

  private final ObjectHost host;
  private final ShardQueues shard;
  private final AlarmRoom room;
  private final Map<Outlet, Line> lines = new LinkedHashMap<>();
  private int agendasCounted;
  private boolean hasScanned;
  private boolean isScanning;
  private long lookedAtMillis;

  /** One outlet's agenda, and the objects that have been woken for it and have yet to run. */
  private final class Line {
    final Outlet outlet;
    final Agenda agenda = new Agenda(Waker.this::sleepersMax);
    final Set<ObjectAddress> waking = new LinkedHashSet<>();

    Line(Outlet outlet) {
      this.outlet = outlet;
    }

    void wakeDue() {
      long nowMillis = host.ports().clock().wallMillis();
      while (waking.size() < WAKING_MAX && outlet.hasRoomAfter(waking.size())) {
        ObjectAddress object = agenda.firstDue(nowMillis);
        if (object == null) {
          return;
        }
        agenda.remove(object);
        // One that is in memory may be busy for long, and must then keep no other asleep.
        if (outlet != Outlet.TIMERS || !shard.isActive(object)) {
          waking.add(object);
        }
        host.deliver(object, new WakeUp(this));
      }
    }

    /** On the object's worker. */
    private void onAwake(Turn turn) {
      ObjectQueues.of(turn).onWoken(outlet);
      host.soon(() -> {
        if (waking.remove(turn.address())) {
          wakeDue();
          scanIfNeeded();
        }
      });
    }
  }

  private record WakeUp(Line line) implements Chore {
    @Override
    public void run(Turn turn) {
      line.onAwake(turn);
    }

    /** An object that has requests to run looks at its timers before each. */
    @Override
    public boolean canWait() {
      return line.outlet == Outlet.TIMERS;
    }
  }

  Waker(ObjectHost host, ShardQueues shard) {
    this.host = host;
    this.shard = shard;
    room = host.room().alarms();
  }

  void advance() {
    noticeSetBack();
    int agendas = 0;
    for (Line line : lines.values()) {
      line.waking.removeIf(host::isStuck);
      line.wakeDue();
      agendas += line.agenda.fit() ? 1 : 0;
    }
    scanIfNeeded();
    // A scan fills agendas of its own.
    count(isScanning ? agendas + 1 : agendas);
  }

  /** G4: leaves the shard's room to the others. */
  void fence() {
    count(0);
  }

  private void count(int agendas) {
    if (agendas != agendasCounted) {
      room.addAgendas(agendas - agendasCounted);
      agendasCounted = agendas;
    }
  }

  /** For any thread. */
  private int sleepersMax() {
    long forOutlet = host.limits().windowBytes() / OUTLET_BYTES_PER_ALARM;
    return Math.clamp(Math.min(forOutlet, room.alarmsForEach()), 2, 1 << 20);
  }

  boolean isBusy() {
    return isScanning || lines.values().stream().anyMatch(line -> !line.waking.isEmpty());
  }

  /** For any thread: has an object woken at a time, unless it will be earlier. */
  void setAlarm(ObjectAddress object, Outlet outlet, long millis, long reckonedAtMillis) {
    host.soon(() -> {
      long nowMillis = host.ports().clock().wallMillis();
      boolean missedSetBack = nowMillis < reckonedAtMillis;
      lineOf(outlet).agenda.add(object, missedSetBack ? nowMillis : millis, shard.isActive(object));
    });
  }

  /** For any thread. Once the activation that asks is closed, the alarm may be its successor's. */
  void clearAlarm(ObjectAddress object, Outlet outlet, BooleanSupplier isClosed) {
    host.soon(() -> {
      if (!isClosed.getAsBoolean()) {
        lineOf(outlet).agenda.remove(object);
      }
    });
  }

  /** E9: an object whose work is due keeps its place in the line. */
  void onEvicted(ObjectAddress object, Map<Outlet, Long> dueMillisByOutlet) {
    long nowMillis = host.ports().clock().wallMillis();
    dueMillisByOutlet.forEach((outlet, millis) -> {
      Agenda agenda = lineOf(outlet).agenda;
      if (millis > nowMillis) {
        agenda.remove(object);
      }
      agenda.add(object, Math.max(millis, nowMillis), false);
    });
  }

  /** At rest: the object has an alarm for its first timer's time, and one for any other work. */
  void checkAlarm(ObjectAddress object, Lane lane, Outlet outlet) {
    if (outlet.status() != Outlet.Status.OPEN || lane.dueMillis() == Lane.NEVER) {
      return;
    }
    Line line = lines.get(outlet);
    long alarmMillis = line == null ? Lane.NEVER : line.agenda.heededByMillis(object);
    Invariant.check(alarmMillis != Lane.NEVER, object + " has no alarm for its " + lane.kind());
    if (lane.kind() == Lane.Kind.TIMERS) {
      long dueMillis = Math.max(lane.dueMillis(), new Schedule(lane).readFirstMillis());
      Invariant.check(alarmMillis <= dueMillis, object + "'s alarm is later than its timer");
    }
  }

  Stream<ObjectAddress> waitingFor(Outlet outlet) {
    Line line = lines.get(outlet);
    return line == null ? Stream.empty() : line.agenda.objects();
  }

  /**
   * A back-off must not wait for a clock that has been set back, so each object is woken once, to
   * reckon its alarm anew. Timers do wait. A scan under way may bring alarms by the old time.
   */
  private void noticeSetBack() {
    long nowMillis = host.ports().clock().wallMillis();
    if (nowMillis >= lookedAtMillis) {
      lookedAtMillis = nowMillis;
    } else if (!isScanning && lookedAtMillis - nowMillis > SET_BACK_MILLIS_MIN) {
      lookedAtMillis = nowMillis;
      lines.values().stream()
          .filter(line -> line.outlet != Outlet.TIMERS)
          .forEach(line -> line.agenda.bringForward(nowMillis));
    }
  }

  private Line lineOf(Outlet outlet) {
    return lines.computeIfAbsent(outlet, Line::new);
  }

  private void scanIfNeeded() {
    if (isScanning || (hasScanned && !lacksAlarms())) {
      return;
    }
    hasScanned = true;
    isScanning = true;
    lines.values().forEach(line -> line.agenda.onScanBegun());
    host.read(
        this::findEarliest,
        found -> {
          isScanning = false;
          found.forEach((outlet, agenda) -> lineOf(outlet).agenda.merge(agenda, shard::isActive));
          advance();
        });
  }

  private boolean lacksAlarms() {
    long neededMillis = host.ports().clock().wallMillis() + LOOK_AHEAD_MILLIS;
    for (Line line : lines.values()) {
      // A scan would only find those again that are still on their way.
      if (line.waking.size() <= sleepersMax() / 2 && line.agenda.needsScanBy(neededMillis)) {
        return true;
      }
    }
    return false;
  }

  /** On a worker. */
  private Map<Outlet, Agenda> findEarliest(ShardStore store) {
    var found = new LinkedHashMap<Outlet, Agenda>();
    long nowMillis = host.ports().clock().wallMillis();
    shard.scan(
        store,
        (object, lane) -> {
          Outlet outlet = shard.factoryOf(lane.kind()).outletOf(object, lane);
          long millis =
              outlet.status() == Outlet.Status.OPEN
                  ? Math.min(lane.dueMillis(), Backoff.reviewMillis(lane, nowMillis))
                  : lane.dueMillisWithout(outlet);
          found
              .computeIfAbsent(outlet, _ -> new Agenda(this::sleepersMax))
              .add(object, millis, false);
        });
    return found;
  }
}
