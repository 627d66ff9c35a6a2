package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;

/**
 * Keeps calls off a new connection until a full service would have closed it. For the pool's thread
 * only.
 *
 * <p>A service that is full and one that hangs up on certain calls both close a new connection with
 * no word. Only the first does so unasked, so after such a close, new connections wait a moment. If
 * the close took longer than that, one of them, the scout, waits long enough to tell the two apart.
 */
final class Vetting {
  /** Beyond a round trip, and twice the time that the service has been seen to take. */
  private static final long MARGIN_NANOS = Duration.ofMillis(20).toNanos();

  /** Only a scout renews what one found, since the service may merely dislike idle connections. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private final EventLoop thread;

  /** A new connection has ended with no word, and none has passed since. */
  private boolean mayBeFull;

  private boolean hasScout;

  /** How long a connection lasted that passed and then ended with no word, or 0. */
  private long suspectedNanos;

  // How long the service took to close a scout, and when it last did.
  private long denialNanos;
  private long deniedAtNanos;

  Vetting(EventLoop thread) {
    this.thread = thread;
  }

  /** Returns how many of the connections that wait here no call should wait for. */
  int scouts() {
    return hasScout ? 1 : 0;
  }

  /**
   * Runs {@code onVetted} once a connection has had its time, whether or not it is still open.
   *
   * @param dialNanos how long it took to open
   * @param wasDenied whether another has been denied lately
   * @param isAlone whether no other is being opened
   */
  void vet(
      CallConnection connection,
      long dialNanos,
      boolean wasDenied,
      boolean isAlone,
      Runnable onVetted) {
    long openedAtNanos = nanos();
    Future<?> closing = connection.channel().closeFuture();
    Runnable end =
        () -> {
          mayBeFull = !connection.channel().isActive();
          if (!mayBeFull) {
            closing.addListener(_ -> onClosedLater(connection, nanos() - openedAtNanos));
          }
          onVetted.run();
        };
    if (suspectedNanos > 0 && !hasScout && !isAlone) {
      scout(connection, dialNanos, end);
    } else if (mayBeFull || wasDenied) {
      thread.schedule(end, dialNanos + waitNanos(recentDenialNanos()), NANOSECONDS);
    } else {
      end.run();
    }
  }

  private void scout(CallConnection connection, long dialNanos, Runnable end) {
    long openedAtNanos = nanos();
    hasScout = true;
    Runnable recall =
        () -> {
          hasScout = false;
          suspectedNanos = 0;
          end.run();
        };
    Future<?> wait = thread.schedule(recall, dialNanos + waitNanos(suspectedNanos), NANOSECONDS);
    Future<?> closing = connection.channel().closeFuture();
    closing.addListener(_ -> {
      if (!wait.isDone() && connection.wasRejected()) {
        denialNanos = Math.max(recentDenialNanos(), nanos() - openedAtNanos);
        deniedAtNanos = nanos();
      }
    });
  }

  private void onClosedLater(CallConnection connection, long ageNanos) {
    if (connection.wasRejected()) {
      mayBeFull = true;
      if (ageNanos > waitNanos(recentDenialNanos())) {
        suspectedNanos = ageNanos;
      }
    }
  }

  private static long waitNanos(long closingNanos) {
    return MARGIN_NANOS + 2 * closingNanos;
  }

  private long recentDenialNanos() {
    return nanos() - deniedAtNanos < MEMORY_NANOS ? denialNanos : 0;
  }

  private long nanos() {
    return thread.ticker().nanoTime();
  }
}
