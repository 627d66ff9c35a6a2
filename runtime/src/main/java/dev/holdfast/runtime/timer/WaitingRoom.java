package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.admission.Budget;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Arrival;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a request from its object until the timers that were overdue when it came have fired. So no
 * answer shows a timer as late, whether it was held up by an outage or by the sheer number of
 * others, unless it has joined the {@link WaitingTimers}. Timers that come due later never count
 * against a request, so each gets its turn in the end. For the loop only.
 */
public final class WaitingRoom {
  /**
   * A request may pass a timer that is only this late. A busy object always has some that are just
   * due.
   */
  private static final long SLACK_MILLIS = 900;

  private final ObjectHost host;
  private final ShardTimers timers;
  private final Map<ObjectAddress, Line> lines = new LinkedHashMap<>();

  private record Waiting(Arrival request, long cameAtMillis, long cameAtNanos) {}

  /** Makes an empty room for the requests of one shard. */
  public WaitingRoom(ObjectHost host, ShardTimers timers) {
    this.host = host;
    this.timers = timers;
  }

  /** Offers a request to its object, now or as soon as it may be, or else refuses it. */
  public void offer(ObjectAddress object, Arrival request) {
    long nowMillis = host.ports().clock().wallMillis();
    long overdueMillis = nowMillis - SLACK_MILLIS;
    if (!lines.containsKey(object)
        && timers.hasSwept(overdueMillis)
        && !timers.owes(object, overdueMillis)) {
      host.offer(object, request);
    } else {
      lines
          .computeIfAbsent(object, Line::new)
          .add(new Waiting(request, nowMillis, host.ports().clock().nanos()));
    }
  }

  /** Offers the requests that have waited long enough. */
  public void flush() {
    if (!lines.isEmpty()) {
      List.copyOf(lines.values()).forEach(Line::advance);
    }
  }

  /** G4: gives up all that waits. */
  public void fence() {
    List<Line> all = List.copyOf(lines.values());
    lines.clear();
    for (Line line : all) {
      while (!line.waiting.isEmpty()) {
        line.take().abandoned();
      }
    }
  }

  /** One object's requests. As an event, it finds out whether the object has any timer at all. */
  private final class Line implements Event {
    private final ObjectAddress object;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(2);
    private final Budget bytes = host.room().shareForArrivals();
    private boolean asked;
    private long withoutTimersAtMillis = Long.MIN_VALUE;

    Line(ObjectAddress object) {
      this.object = object;
    }

    void add(Waiting one) {
      int weight = one.request.weightBytes();
      boolean hopeless =
          !waiting.isEmpty()
              && (host.isStuck(object)
                  || one.cameAtNanos - waiting.element().cameAtNanos
                      > host.limits().deadlineNanos());
      if (hopeless || !bytes.fits(weight)) {
        one.request.refused(hopeless ? Refusal.OVERLOADED : Refusal.OBJECT_FULL);
      } else {
        waiting.add(one);
        bytes.add(weight);
      }
    }

    void advance() {
      while (!waiting.isEmpty() && mayEnter(waiting.element())) {
        host.offer(object, take());
      }
      if (waiting.isEmpty()) {
        lines.remove(object);
      } else if (!asked && timers.isClogged()) {
        // Other objects' timers may take long to get through, and need not hold up one with none.
        asked = true;
        host.deliver(object, this);
      }
    }

    private boolean mayEnter(Waiting one) {
      // The clock may have been set back since.
      long millis = Math.min(one.cameAtMillis, host.ports().clock().wallMillis()) - SLACK_MILLIS;
      return millis < withoutTimersAtMillis
          || (timers.hasSwept(millis) && !timers.owes(object, millis));
    }

    private Arrival take() {
      Arrival request = waiting.remove().request;
      bytes.add(-request.weightBytes());
      return request;
    }

    @Override
    public void run(Turn turn) {
      Key settings = turn.life().prefixOf(Layout.Part.TIMER);
      if (turn.state().scan(settings, settings.end(), 1).list().isEmpty()) {
        long nowMillis = turn.wallMillis();
        turn.emit(() -> {
          withoutTimersAtMillis = nowMillis;
          asked = false;
        });
      }
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }
}
