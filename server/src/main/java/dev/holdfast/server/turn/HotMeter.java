package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.TurnTask;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures what the runs of {@linkplain HotTasks hot tasks} cost, without the spinning between
 * them, and how fast their cores are meanwhile. A virtual core's speed changes by nearly half from
 * one second to the next, so a cost means little without it. Any thread may use it.
 */
public final class HotMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long PROBE_GAP_NANOS = 5_000_000;
  private static final int PROBE_STEPS = 1000;

  /** The compiler has finished with the probe after so many. */
  private static final int WARM_UP_PROBES = 200;

  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder turns = new LongAdder();
  private final LongAdder probeNanos = new LongAdder();
  private final LongAdder probes = new LongAdder();
  private final LongAdder attempts = new LongAdder();
  private volatile long probedAtNanos = System.nanoTime() - PROBE_GAP_NANOS;

  /** Keeps the compiler from leaving the probe's work out. */
  @SuppressWarnings("unused")
  private volatile long sum;

  HotMeter() {}

  /** The CPU that hot tasks have used. */
  public long cpuNanos() {
    return cpuNanos.sum();
  }

  /** The turns that they have run in that time. */
  public long turns() {
    return turns.sum();
  }

  /** The time that the {@link #probes} took. */
  public long probeNanos() {
    return probeNanos.sum();
  }

  /** How often a hot task's thread has timed a fixed sum, which touches no memory. */
  public long probes() {
    return probes.sum();
  }

  /** Has {@code runner} run a hot task once, on this thread. */
  void measure(Runnable task, Runnable runner) {
    long turnsBefore = turnsOf(task);
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    runner.run();
    cpuNanos.add(THREADS.getCurrentThreadCpuTime() - cpuBefore);
    turns.add(turnsOf(task) - turnsBefore);
    long now = System.nanoTime();
    if (now - probedAtNanos >= PROBE_GAP_NANOS) {
      probedAtNanos = now;
      probe();
    }
  }

  private static long turnsOf(Runnable task) {
    return task instanceof TurnTask turning ? turning.turns() : 0;
  }

  /** It takes the best of three, since the thread may lose its core during one. */
  private void probe() {
    long nanos = Long.MAX_VALUE;
    for (int i = 0; i < 3; i++) {
      nanos = Math.min(nanos, timeSum());
    }
    attempts.increment();
    if (attempts.sum() > WARM_UP_PROBES) {
      probeNanos.add(nanos);
      probes.increment();
    }
  }

  /** Six independent chains keep a core's adders busy, and so show whether it is shared. */
  private long timeSum() {
    long began = System.nanoTime();
    long a = began;
    long b = 2;
    long c = 3;
    long d = 4;
    long e = 5;
    long f = 6;
    for (int i = 0; i < PROBE_STEPS; i++) {
      a = (a ^ i) + 1;
      b = (b ^ i) + 3;
      c = (c ^ i) + 5;
      d = (d ^ i) + 7;
      e = (e ^ i) + 9;
      f = (f ^ i) + 11;
    }
    sum = a + b + c + d + e + f;
    return System.nanoTime() - began;
  }
}
