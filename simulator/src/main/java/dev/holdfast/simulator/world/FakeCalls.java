package dev.holdfast.simulator.world;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Time;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One process's transport for calls. Its thread is paused along with the process, and it records
 * each attempt whose answer the process could have missed.
 */
final class FakeCalls implements CallTransport {
  /** By Larkfield's contract, a shorter stall or a smaller jump of the clock causes no doubt. */
  private static final long STALL_MILLIS = 300;

  private static final class Flight {
    final String key;
    final long sentAt;
    final long clockErrorMillis;
    long arrivedAt;
    boolean stalled;

    Flight(String key, long sentAt, long clockErrorMillis) {
      this.key = key;
      this.sentAt = sentAt;
      this.clockErrorMillis = clockErrorMillis;
    }
  }

  private final Cluster cluster;
  private final Machine machine;
  private final Loop loop;
  private final Executor toLoop;
  private final SequencedSet<Flight> unreported = new LinkedHashSet<>();
  private final SequencedSet<Flight> unread = new LinkedHashSet<>();
  private long tickedAt;

  FakeCalls(Cluster cluster, Machine machine, Loop loop, Executor toLoop) {
    this.cluster = cluster;
    this.machine = machine;
    this.loop = loop;
    this.toLoop = toLoop;
  }

  @Override
  public Executor thread() {
    return toLoop;
  }

  @Override
  public Optional<AnswerFile> newAnswerFile() {
    return Optional.of(new FakeAnswerFile());
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    var flight = new Flight(attempt.idempotencyKey(), now(), machine.clockErrorMillis());
    unreported.add(flight);
    attempt.room().onSent(() -> {});
    cluster.outside.send(
        attempt,
        outcome -> {
          flight.arrivedAt = now();
          unread.add(flight);
          loop.offLoop(0, () -> toLoop.execute(() -> done.accept(read(flight, outcome))));
        });
  }

  @Override
  public long unreadNanos(Destination destination) {
    return unread.isEmpty() ? 0 : now() - unread.getFirst().arrivedAt;
  }

  boolean isIdle() {
    return unreported.isEmpty();
  }

  /** Called at every tick of the loop, so that a gap between two calls is a stall. */
  void tick() {
    if (hasStalledSince(tickedAt)) {
      unreported.forEach(this::recordMishaps);
    }
    tickedAt = now();
  }

  /** A clock may jump and come back between two ticks. */
  void onClockStep(long millis) {
    for (Flight flight : unreported) {
      long sumMillis = machine.clockErrorMillis() - flight.clockErrorMillis;
      if (Math.max(Math.abs(millis), Math.abs(sumMillis)) >= STALL_MILLIS) {
        cluster.mishaps().record(flight.key, now());
      }
    }
  }

  private Outcome read(Flight flight, Outcome outcome) {
    recordMishaps(flight);
    unreported.remove(flight);
    unread.remove(flight);
    if (outcome instanceof Failed(Failure kind, String reason)) {
      if (kind == Failure.BROKEN) {
        cluster.mishaps().record(flight.key, flight.arrivedAt);
      } else if (kind == Failure.SILENT && flight.stalled) {
        return new Failed(Failure.BROKEN, reason + " after a stall");
      }
    }
    return outcome;
  }

  private void recordMishaps(Flight flight) {
    long since = Math.max(tickedAt, flight.sentAt);
    flight.stalled |= hasStalledSince(since);
    if (flight.stalled) {
      cluster.mishaps().record(flight.key, since);
    }
  }

  private boolean hasStalledSince(long time) {
    return now() - time >= Time.millis(STALL_MILLIS);
  }

  private long now() {
    return cluster.scheduler.now();
  }
}
