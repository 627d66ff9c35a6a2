package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.plan.Venue;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** One thread's share of one traffic: its own schedule, buyers and connections. */
final class Lane {
  /** A lane that has fallen behind still reads its answers, between bursts of this many. */
  private static final int BURST_MAX = 64;

  private final Setup setup;
  private final Traffic traffic;
  private final Loop loop;
  private final Crowd crowd;
  private final Arrivals arrivals;
  private final Dispatcher dispatcher;
  private final int connections;
  private final Runnable sendDue = Fatal.guard(this::sendDue);

  private Iterator<Request> errands = Collections.emptyIterator();
  private CompletableFuture<Boolean> done = new CompletableFuture<>();
  private long nextDueMicros;
  private long endMicros;

  Lane(
      Setup setup,
      Venue venue,
      Traffic traffic,
      int index,
      Loop loop,
      @Nullable Owners owners,
      HealthChecks checks,
      AtomicLongArray newestVersions) {
    var plan = setup.plan();
    this.setup = setup;
    this.traffic = traffic;
    this.loop = loop;
    this.crowd = Crowd.of(venue, traffic, index);
    double rate = plan.rate(traffic) / plan.lanes(traffic);
    this.arrivals = new Arrivals(rate, new Demand(plan, traffic), Crowd.seed(traffic, index));
    int objects = venue.objects(traffic);
    var judge = new Judge(setup, newestVersions, loop.recorder(), crowd);
    var rations = new Rations(objects, setup.client().callsPerShow(plan, traffic));
    this.dispatcher =
        new Dispatcher(loop, setup, traffic, judge, rations, owners, checks, this::advance);
    this.connections = setup.client().connectionsPerLane(plan, traffic);
  }

  void open() {
    dispatcher.open(setup.nodes(), connections);
  }

  /** Sends requests untimed, as fast as they are answered. */
  CompletableFuture<Boolean> runErrands(Iterator<Request> requests) {
    return begin(() -> {
      errands = requests;
      advance();
    });
  }

  /** Sends the run's requests, each when it is due, however many are still unanswered. */
  CompletableFuture<Boolean> runSchedule() {
    return begin(() -> {
      endMicros = setup.plan().totalSeconds() * RunClock.SECOND_MICROS;
      nextDueMicros = arrivals.nextMicros();
      sendDue();
    });
  }

  private CompletableFuture<Boolean> begin(Runnable start) {
    var result = new CompletableFuture<Boolean>();
    loop.thread()
        .execute(
            Fatal.guard(() -> {
              done = result;
              start.run();
            }));
    return result;
  }

  private void sendDue() {
    advance();
    if (nextDueMicros >= endMicros) return;
    loop.thread().schedule(sendDue, nextDueMicros - setup.clock().micros(), TimeUnit.MICROSECONDS);
  }

  private void takeUpDue() {
    long now = setup.clock().micros();
    for (int sent = 0;
        sent < BURST_MAX && nextDueMicros <= now && nextDueMicros < endMicros;
        sent++) {
      long dueMicros = nextDueMicros;
      nextDueMicros = arrivals.nextMicros();
      loop.recorder().findings().timeline().record(traffic, Measure.OWN_LAG, dueMicros, now);
      dispatcher.submit(crowd.next(dueMicros), dueMicros, true);
      now = setup.clock().micros();
    }
  }

  /**
   * Also runs after every attempt, or else thousands of answers at once would hold up the schedule.
   */
  private void advance() {
    takeUpDue();
    while (dispatcher.unfinished() < connections && errands.hasNext()) {
      dispatcher.submit(errands.next(), setup.clock().micros(), false);
    }
    if (dispatcher.unfinished() == 0 && nextDueMicros >= endMicros) done.complete(true);
  }
}
