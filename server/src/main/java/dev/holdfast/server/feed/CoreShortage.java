package dev.holdfast.server.feed;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.host.thread.Threads;
import dev.holdfast.server.loop.Loop;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells whether a node is short of CPU: its loop, which every request passes, has lately spent a
 * fifth of its time waiting for a core. Only Linux tells. Any thread that may block may ask. See
 * journal/watchers-yield-to-buyers.md.
 */
public final class CoreShortage implements BooleanSupplier {
  private static final double WAITING_SHARE_MIN = 0.2;

  /** So that one bad moment of a calm node delays no watcher. */
  private static final double AVERAGED_NANOS = 2e9;

  private static final long READING_GAP_NANOS = 250_000_000;

  private final LongSupplier clock;
  private final Supplier<OptionalLong> waitedNanos;
  private OptionalLong lastWaitedNanos = OptionalLong.empty();
  private long readAtNanos;
  private double waitingShare;

  CoreShortage(LongSupplier clock, Supplier<OptionalLong> waitedNanos) {
    this.clock = clock;
    this.waitedNanos = waitedNanos;
    readAtNanos = clock.getAsLong() - READING_GAP_NANOS;
  }

  public static CoreShortage of(Loop loop) {
    var thread = loop.ask(Precedence::currentThreadId);
    return new CoreShortage(
        System::nanoTime, () -> waitedNanosOf(thread.getNow(Precedence.UNKNOWN)));
  }

  @Override
  public synchronized boolean getAsBoolean() {
    long elapsedNanos = clock.getAsLong() - readAtNanos;
    if (elapsedNanos >= READING_GAP_NANOS) {
      OptionalLong waited = waitedNanos.get();
      if (waited.isPresent() && lastWaitedNanos.isPresent()) {
        double share = (waited.getAsLong() - lastWaitedNanos.getAsLong()) / (double) elapsedNanos;
        waitingShare += (share - waitingShare) * Math.min(1, elapsedNanos / AVERAGED_NANOS);
      }
      lastWaitedNanos = waited;
      readAtNanos += elapsedNanos;
    }
    return waitingShare >= WAITING_SHARE_MIN;
  }

  /** Returns for how long a thread has been ready to run, and has not run, since it began. */
  static OptionalLong waitedNanosOf(int threadId) {
    return Threads.timesOf(threadId).stream().mapToLong(Threads.Times::waitedNanos).findAny();
  }
}
