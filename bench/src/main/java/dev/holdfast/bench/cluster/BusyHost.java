package dev.holdfast.bench.cluster;

import dev.holdfast.bench.wire.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes a share of every core's time, as a shared host does on a bad day. A real-time thread on
 * each core spins for that part of every millisecond. All do so in the same part, or else Linux
 * would move the cluster's threads to the free cores, which it cannot do when it is the host that
 * takes them.
 */
public final class BusyHost implements AutoCloseable {
  private static final long PERIOD_NANOS = 1_000_000;
  private static final String NOT_ALLOWED =
      "taking cores needs Linux, and the right to run real-time threads (CAP_SYS_NICE)";

  private final List<Integer> cores;
  private final long spinNanos;
  private final long startNanos = System.nanoTime();
  private final LongAdder takenNanos = new LongAdder();
  private volatile boolean closed;

  private BusyHost(List<Integer> cores, double share) {
    this.cores = cores;
    this.spinNanos = Math.round(share * PERIOD_NANOS);
  }

  public static BusyHost start(double share) throws IOException {
    if (!(share > 0 && share < 1)) {
      throw new IOException("a busy host takes a share between 0 and 1, not " + share);
    }
    return start(new BusyHost(Machine.cores(), share));
  }

  private static BusyHost start(BusyHost host) throws IOException {
    if (host.cores.isEmpty() || !host.cores.stream().allMatch(host::occupy)) {
      host.close();
      throw new IOException(NOT_ALLOWED);
    }
    return host;
  }

  /** Takes all of some cores' time instead. */
  static BusyHost takeWhole(int count) throws IOException {
    var cores = Machine.cores();
    if (count >= cores.size()) {
      throw new IOException("cannot take " + count + " cores of " + cores.size());
    }
    return start(new BusyHost(cores.subList(cores.size() - count, cores.size()), 1));
  }

  /** The share of all cores' time that it has really taken. */
  public double shareTaken() {
    return takenNanos.doubleValue() / (System.nanoTime() - startNanos) / cores.size();
  }

  @Override
  public void close() {
    closed = true;
  }

  private boolean occupy(int core) {
    var seized = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .daemon()
        .name("busy-host-" + core)
        .start(() -> {
          seized.complete(Scheduler.seize(core));
          while (!closed) {
            if (spinNanos < PERIOD_NANOS) takeShareOfPeriod();
          }
        });
    return seized.join();
  }

  private void takeShareOfPeriod() {
    LockSupport.parkNanos(PERIOD_NANOS - Math.floorMod(System.nanoTime(), PERIOD_NANOS));
    long woke = System.nanoTime();
    while (System.nanoTime() - woke < spinNanos) {
      // No pause instruction here: a hypervisor takes that for a spin lock, and lends the core out.
    }
    takenNanos.add(spinNanos);
  }
}
