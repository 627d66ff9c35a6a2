package dev.holdfast.server.feed;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.server.http.Verdicts;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Asks the authenticator about each open watch again and again, so that a token which is revoked or
 * has expired loses its watch. No watch goes on for over a period without a check: one that cannot
 * be checked in time is ended too, and its client is checked when it reconnects. For one thread,
 * which waits for the authenticator.
 */
final class Reauthentication {
  private final long periodNanos;

  /** The rest of a period allows for a check that is late. */
  private final long termNanos;

  private final TreeSet<Lease> leases =
      new TreeSet<>(
          Comparator.<Lease>comparingLong(it -> it.dueNanos).thenComparingLong(it -> it.serial));

  /** The same, in the order in which they run out. */
  private final SequencedSet<Lease> byAge = new LinkedHashSet<>();

  private final Semaphore freeBytes;
  private long serials;

  /** One watch's right to go on until its next check. */
  static final class Lease {
    private final Runnable endWatch;

    /** Null if there was no room for it. */
    private final @Nullable WatchRequest request;

    private long beganAtNanos;
    private long dueNanos;
    private long serial;

    private Lease(@Nullable WatchRequest request, Runnable endWatch) {
      this.request = request;
      this.endWatch = endWatch;
    }
  }

  /** Keeps up to {@code bytesMax} of the watches' requests. */
  Reauthentication(Duration period, long bytesMax) {
    periodNanos = period.toNanos();
    termNanos = periodNanos / 3 * 2;
    freeBytes = new Semaphore(Math.clamp(bytesMax, 0, Integer.MAX_VALUE));
  }

  /**
   * Returns a lease to {@link #add}. Any thread may call this, so that no request waits unweighed.
   */
  Lease lease(WatchRequest request, Runnable endWatch) {
    return new Lease(freeBytes.tryAcquire(request.weightBytes()) ? request : null, endWatch);
  }

  /**
   * Begins the first term. Its length is random, so a crowd that joined together is not checked
   * together. A watch that will only be ended need leave no time for a check.
   */
  void add(Lease lease, long nowNanos) {
    long longestNanos = lease.request == null ? periodNanos : termNanos;
    begin(lease, nowNanos, longestNanos - ThreadLocalRandom.current().nextLong(periodNanos / 2));
  }

  private void begin(Lease lease, long nowNanos, long lengthNanos) {
    lease.beganAtNanos = nowNanos;
    lease.dueNanos = nowNanos + lengthNanos;
    lease.serial = ++serials;
    leases.add(lease);
    byAge.addLast(lease);
  }

  /** Forgets a watch, unless that has been done. */
  void remove(Lease lease) {
    byAge.remove(lease);
    if (leases.remove(lease) && lease.request != null) {
      freeBytes.release(lease.request.weightBytes());
    }
  }

  /** Checks one batch of the watches that are due. Returns false if there was none. */
  boolean checkSome(CallerCheck callerCheck, long nowNanos) {
    if (leases.isEmpty() || leases.first().dueNanos > nowNanos) {
      return false;
    }
    if (nowNanos - byAge.getFirst().beganAtNanos > periodNanos) {
      end(byAge.getFirst());
      return true;
    }
    if (leases.first().request == null) {
      end(leases.first());
      return true;
    }
    var due =
        leases.stream()
            .takeWhile(it -> it.request != null && it.dueNanos <= nowNanos)
            .map(it -> Objects.requireNonNull(it.request));
    List<Routed> verdicts = Verdicts.onFirstOf(due, request -> request.showTo(callerCheck));
    for (Routed verdict : verdicts) {
      if (Objects.requireNonNull(leases.first().request).isUpheldBy(verdict)) {
        begin(leases.removeFirst(), nowNanos, termNanos);
      } else {
        end(leases.first());
      }
    }
    return true;
  }

  private void end(Lease lease) {
    remove(lease);
    lease.endWatch.run();
  }
}
