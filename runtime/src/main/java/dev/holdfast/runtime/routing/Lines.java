package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a busy object's crowd at the node where it comes in. Each {@link Route} has one.
 *
 * <p>An object has a {@link Line} only while its owner sets a limit, leaves many unanswered, or
 * refuses. So a calm object's invocations pay for nothing here but a test for emptiness.
 */
final class Lines {
  private static final int LINES_MAX = 256;

  /** A line that a refusal opens has so many credits, so that a stray one holds nobody back. */
  private static final int SPARE_CREDITS = 128;

  /** What lies beyond the lines. */
  interface Way {
    /** Takes an invocation that may go to the owner. */
    void pass(PendingInvocation invocation);

    /** Takes one that has ended in its line. */
    void finish(PendingInvocation invocation, Outcome outcome);

    /** Returns how many of an object's invocations have passed, are not urgent, and go on. */
    int underWayTo(ObjectAddress object);
  }

  private final Limits limits;
  private final Way way;
  private final Map<ObjectAddress, Line> lines = new LinkedHashMap<>();
  private long patientUntilNanos;

  Lines(Limits limits, Way way, long nowNanos) {
    this.limits = limits;
    this.way = way;
    patientUntilNanos = nowNanos;
  }

  boolean isIdle() {
    return lines.isEmpty();
  }

  boolean has(ObjectAddress object) {
    return !lines.isEmpty() && lines.containsKey(object);
  }

  /** Passes an invocation on, or keeps it for a {@link #drain}, and says whether it was kept. */
  boolean offer(PendingInvocation invocation) {
    Line line = lineOf(invocation);
    if (line == null) {
      way.pass(invocation);
    }
    return line != null && line.add(invocation);
  }

  /** Returns what to tell the owner with an attempt: its line's demand, or 0 if it has none. */
  int demandBehind(PendingInvocation invocation) {
    Line line = lineOf(invocation);
    return line == null ? 0 : line.demand();
  }

  /**
   * An invocation that was passed on has ended.
   *
   * @param credits the limit that came with its outcome, or 0
   */
  void onOutcome(PendingInvocation invocation, Outcome outcome, int credits, long nowNanos) {
    boolean lacksRoom = outcome instanceof Refused(Refusal reason) && showsOverload(reason);
    if ((lacksRoom || credits > 0) && !invocation.urgent && mayOpen(invocation.object)) {
      int underWay = way.underWayTo(invocation.object) + 1;
      open(invocation.object, underWay, lacksRoom ? SPARE_CREDITS : 0, nowNanos);
    }
    Line line = lineOf(invocation);
    if (line == null) {
      return;
    }
    if (lacksRoom) {
      line.onRefused(nowNanos);
    } else if (outcome == Miss.UNKNOWN || invocation.cancelled) {
      line.onWithdrawn();
    } else {
      line.onAnswered(credits, nowNanos);
    }
  }

  /** The owner has left many of an object's invocations unanswered, and is sent no more. */
  void onLate(ObjectAddress object, int underWay, long nowNanos) {
    if (mayOpen(object)) {
      open(object, underWay, 0, nowNanos);
    }
  }

  /** Passes on or ends those that need wait no longer, and forgets the lines that are over. */
  void drain(long nowNanos) {
    if (!lines.isEmpty()) {
      for (ObjectAddress object : List.copyOf(lines.keySet())) {
        Line line = lines.get(object);
        if (line != null && line.drain(nowNanos)) {
          lines.remove(object);
        }
      }
    }
  }

  /**
   * Credits lapse with their owner, which may have been paused and not overloaded at all. The lines
   * stay, or a cold owner would be sent every node's crowd before it could set a limit.
   *
   * @param patientUntilNanos until when the new owner, which may be cold, need not gain ground
   */
  void onNewOwner(long patientUntilNanos, long nowNanos) {
    this.patientUntilNanos = patientUntilNanos;
    lines.values().forEach(line -> line.restart(patientUntilNanos, nowNanos));
  }

  /** An object with a full outbox still has time for reads, and for finishing what it has begun. */
  private static boolean showsOverload(Refusal reason) {
    return reason != Refusal.BACKLOGGED && reason != Refusal.CANCELLED;
  }

  private @Nullable Line lineOf(PendingInvocation invocation) {
    return lines.isEmpty() || invocation.urgent ? null : lines.get(invocation.object);
  }

  private boolean mayOpen(ObjectAddress object) {
    return lines.size() < LINES_MAX && !lines.containsKey(object);
  }

  private void open(ObjectAddress object, int underWay, int credits, long nowNanos) {
    lines.put(
        object,
        new Line(limits, way::pass, way::finish, underWay, credits, patientUntilNanos, nowNanos));
  }
}
