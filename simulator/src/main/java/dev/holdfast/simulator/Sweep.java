package dev.holdfast.simulator;

import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds, one on each thread at a time, and adds up what they reached. */
final class Sweep {
  /** A kind of simulation. */
  interface Scenario {
    Simulation.Outcome run(long seed, Options options);
  }

  private final Scenario scenario;
  private final long from;
  private final long count;
  private final Options options;
  private final int failuresMax;
  private final AtomicLong taken = new AtomicLong();

  // Guarded by this.
  private final SortedMap<Long, Promise.Broken> failures = new TreeMap<>();
  private final long[] times = new long[Moment.values().length];
  private final long[] seeds = new long[Moment.values().length];
  private long done;
  private long nanos;
  private long steps;

  /** A sweep of the usual {@link Simulation}. */
  Sweep(long from, long count, Options options, int failuresMax) {
    this(Simulation::run, from, count, options, failuresMax);
  }

  /** It starts no more seeds once {@code failuresMax} have failed. */
  Sweep(Scenario scenario, long from, long count, Options options, int failuresMax) {
    this.scenario = scenario;
    this.from = from;
    this.count = count;
    this.options = options;
    this.failuresMax = failuresMax;
  }

  /** {@code listener} hears of each seed, one at a time. */
  Sweep run(int threads, Consumer<Simulation.Outcome> listener) throws InterruptedException {
    var running = new ArrayList<Thread>();
    for (int i = 0; i < threads; i++) {
      running.add(Thread.ofPlatform().name("simulator-" + i).start(() -> work(listener)));
    }
    for (Thread thread : running) {
      thread.join();
    }
    return this;
  }

  synchronized long done() {
    return done;
  }

  synchronized SortedMap<Long, Promise.Broken> failures() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(failures));
  }

  /** How many seeds reached the moment. */
  synchronized long seedsReaching(Moment moment) {
    return seeds[moment.ordinal()];
  }

  synchronized List<String> coverage() {
    var lines = new ArrayList<>(List.of("%-24s %14s %9s".formatted("reached", "times", "seeds")));
    for (Moment moment : Moment.values()) {
      int i = moment.ordinal();
      double share = 100.0 * seeds[i] / Math.max(1, done);
      lines.add(String.format(Locale.ROOT, "%-24s %,14d %8.1f%%", moment.words(), times[i], share));
    }
    return lines;
  }

  synchronized String summary(double seconds) {
    return String.format(
        Locale.ROOT,
        "%s: %,d seeds from %d, %,d failed; %,d faults, %,d takeovers, %,d holds;"
            + " %.1f simulated hours and %,d steps in %.1f s",
        failures.isEmpty() ? "PASSED" : "FAILED",
        done,
        from,
        failures.size(),
        times[Moment.FAULT.ordinal()],
        times[Moment.TAKEOVER.ordinal()],
        times[Moment.HOLD_GRANTED.ordinal()],
        nanos / 3.6e12,
        steps,
        seconds);
  }

  private void work(Consumer<Simulation.Outcome> listener) {
    for (long next = taken.getAndIncrement(); next < count; next = taken.getAndIncrement()) {
      if (!add(scenario.run(from + next, options), listener)) {
        return;
      }
    }
  }

  private synchronized boolean add(
      Simulation.Outcome outcome, Consumer<Simulation.Outcome> listener) {
    done++;
    nanos += outcome.nanos();
    steps += outcome.steps();
    for (Moment moment : Moment.values()) {
      long reached = outcome.story().countOf(moment);
      times[moment.ordinal()] += reached;
      seeds[moment.ordinal()] += reached > 0 ? 1 : 0;
    }
    if (outcome.failure() != null) {
      failures.put(outcome.seed(), outcome.failure());
    }
    listener.accept(outcome);
    return failures.size() < failuresMax;
  }
}
