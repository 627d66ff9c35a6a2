package dev.holdfast.server.http;

import dev.holdfast.host.thread.Errands;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a stranger who can make the authenticator hang, hoard or overflow from holding up a node's
 * {@link Regulars}. For a minute after such a call, everybody else is asked about from this one
 * thread, for which no HTTP thread waits. It rests after each further one, so that the collector
 * and the next load can serve the regulars.
 */
public final class SideDoor {
  private static final long WARY_NANOS = Duration.ofMinutes(1).toNanos();

  /** After this long the application can be reloaded at once. */
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  final Regulars regulars = new Regulars();

  /** Each HTTP thread has at most one trip here. */
  private final Executor thread = Errands.pool("side-door", 1);

  private volatile long heldUpAtNanos = System.nanoTime() - WARY_NANOS;

  /** Notes that a call of the authenticator has held up others. */
  void onHeldUp() {
    heldUpAtNanos = System.nanoTime();
  }

  boolean isInUse() {
    return System.nanoTime() - heldUpAtNanos < WARY_NANOS;
  }

  void afterRest(Runnable trip) {
    thread.execute(() -> {
      long restedAtNanos = heldUpAtNanos + REST_NANOS;
      while (restedAtNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(restedAtNanos - System.nanoTime());
      }
      trip.run();
    });
  }
}
