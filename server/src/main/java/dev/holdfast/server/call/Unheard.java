package dev.holdfast.server.call;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A pool's HTTP/1.1 connections on which the service has yet to say anything. A full service may
 * leave those unaccepted, or close them later than {@link Vetting} waits. So once several in a row
 * have lost their calls, and an old connection has served one of those, only a few are tried at a
 * time. So it is if they still wait, and an old one has served a much later call like theirs. For
 * the pool's thread only.
 */
final class Unheard {
  private static final int LOSSES_IN_A_ROW = 8;
  private static final int LOSSES_REMEMBERED = 256;
  private static final int TRIED_WHILE_FULL = 2;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** Each that is heard allows so many more, as in TCP's slow start. */
  private static final int GROWTH = 3;

  /** A full service goes on answering. One that does not may have hung with every connection. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A call that left so much earlier than one which has been served is overdue. */
  private static final long PASSED_NANOS = Duration.ofMillis(300).toNanos();

  private final Set<CallConnection> unused = new HashSet<>();
  private final Set<Call> firstCalls = new HashSet<>();

  /** The earliest of those that were sent since a new connection was last heard. */
  private final List<Call> row = new ArrayList<>();

  /**
   * Those that were under way as the service was found full. Its recovery need not wait for them.
   */
  private final Set<Call> writtenOff = new HashSet<>();

  /** The keys of the calls that were sent since a new connection was last heard, and lost. */
  private final Set<String> lost = new HashSet<>();

  private long allowed = UNLIMITED;
  private long lostAtNanos = System.nanoTime();
  private long heardAtNanos = lostAtNanos;
  private long servedAtNanos = lostAtNanos;

  boolean allowsOneBeside(int dialing) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lostAtNanos > Capacity.MEMORY_NANOS) {
      allowed = UNLIMITED;
      lost.clear();
    }
    return unused.size() + firstCalls.size() + dialing < allowed
        || nowNanos - servedAtNanos > SILENCE_NANOS;
  }

  /** Returns whether open connections are known to carry nothing, so that they show no limit. */
  boolean hasWrittenOff() {
    return !writtenOff.isEmpty();
  }

  void onOpened(CallConnection connection) {
    if (connection instanceof Http1Connection) {
      unused.add(connection);
    }
  }

  void onClosed(CallConnection connection) {
    unused.remove(connection);
  }

  void onSent(Call call, CallConnection connection) {
    if (!unused.isEmpty() && unused.remove(connection)) {
      firstCalls.add(call);
      if (row.size() < LOSSES_IN_A_ROW) {
        row.add(call);
      }
    }
  }

  void onEnd(Call call) {
    String key = call.attempt().idempotencyKey();
    if (!removeFirst(call)) {
      if (lost.size() >= LOSSES_IN_A_ROW && call.wasServed() && lost.contains(key)) {
        allowed = TRIED_WHILE_FULL;
      } else if (row.size() == LOSSES_IN_A_ROW && call.wasServed() && hasPassedRow(call)) {
        allowed = TRIED_WHILE_FULL;
        lostAtNanos = System.nanoTime();
        writtenOff.addAll(firstCalls);
        firstCalls.clear();
        row.clear();
      }
      if (allowed < UNLIMITED && call.hasStatus()) {
        servedAtNanos = System.nanoTime();
      }
    } else if (call.hasStatus()) {
      heardAtNanos = System.nanoTime();
      lost.clear();
      row.clear();
      allowed += GROWTH;
    } else if (call.sentAtNanos() - heardAtNanos > 0) {
      lostAtNanos = System.nanoTime();
      if (lost.size() < LOSSES_REMEMBERED) {
        lost.add(key);
      }
    }
  }

  private boolean removeFirst(Call call) {
    if (!firstCalls.isEmpty() && firstCalls.remove(call)) {
      row.remove(call);
      return true;
    }
    return hasWrittenOff() && writtenOff.remove(call);
  }

  /** Calls to another path may hang for their own sake. */
  private boolean hasPassedRow(Call served) {
    long laterNanos = served.sentAtNanos() - row.getLast().sentAtNanos();
    return laterNanos > Math.max(PASSED_NANOS, served.nanosSinceSent())
        && row.stream().anyMatch(it -> it.attempt().path().equals(served.attempt().path()));
  }
}
