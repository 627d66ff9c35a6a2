package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a busy object's crowd at the node where it comes in. Each {@link Route} has one.
 *
 * <p>An object has a {@link Line} only while its owner sets a limit, leaves many unanswered, or
 * keeps refusing. So a calm object's invocations pay for nothing here but a test for emptiness.
 */
final class Lines {
  /** Or clients that ignore {@code Retry-After} would take the time that the owner needs. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int LINES_MAX = 256;

  /** What lies beyond the lines. */
  interface Way {
    /** Takes an invocation that may go to the owner. */
    void pass(PendingInvocation invocation);

    /** Takes one that has ended. */
    void finish(PendingInvocation invocation, Outcome outcome);

    /** Returns how many of an object's invocations have passed, are not urgent, and go on. */
    int underWayTo(ObjectAddress object);
  }

  private record Delayed(PendingInvocation invocation, Refusal reason, long sinceNanos) {}

  private final Limits limits;
  private final PromptRefusals prompt;
  private final Way way;
  private final Map<ObjectAddress, Line> lines = new LinkedHashMap<>();
  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>(0);
  private long patientUntilNanos;

  Lines(Limits limits, PromptRefusals prompt, Way way, long nowNanos) {
    this.limits = limits;
    this.prompt = prompt;
    this.way = way;
    patientUntilNanos = nowNanos;
  }

  boolean isIdle() {
    return lines.isEmpty() && delayed.isEmpty();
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
   * Finishes an invocation that has passed, now or a little later.
   *
   * @param credits the limit that came with its outcome, or 0
   */
  void end(PendingInvocation invocation, Outcome outcome, int credits, long nowNanos) {
    if (outcome instanceof Refused(Refusal reason)) {
      refuse(invocation, reason, nowNanos);
      return;
    }
    Line line = credits > 0 ? openFor(invocation, nowNanos) : lineOf(invocation);
    if (line != null && outcome == Miss.UNKNOWN) {
      line.onWithdrawn();
    } else if (line != null) {
      line.onAnswered(credits, nowNanos);
    }
    way.finish(invocation, outcome);
  }

  /** The owner has left many of an object's invocations unanswered, and is sent no more. */
  void onLate(ObjectAddress object, int underWay, long nowNanos) {
    if (mayOpen(object)) {
      open(object, underWay, nowNanos);
    }
  }

  /** Passes on or ends those that need wait no longer, and forgets the lines that are over. */
  void drain(long nowNanos) {
    while (!delayed.isEmpty() && nowNanos - delayed.element().sinceNanos >= REFUSAL_DELAY_NANOS) {
      Delayed refused = delayed.remove();
      way.finish(refused.invocation, refused.invocation.refusal(refused.reason));
    }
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
   * Credits lapse with their owner, which may have been paused and not overloaded at all.
   *
   * @param patientUntilNanos until when the new owner, which may be cold, need not gain ground
   */
  void onNewOwner(long patientUntilNanos) {
    this.patientUntilNanos = patientUntilNanos;
    lines.values().forEach(Line::release);
    lines.clear();
  }

  private void refuse(PendingInvocation invocation, Refusal reason, long nowNanos) {
    boolean waits = reason != Refusal.CANCELLED && !prompt.take(nowNanos);
    // An object with a full outbox still has time for reads, and for finishing what it has begun.
    boolean costsCredit = waits && reason != Refusal.BACKLOGGED;
    Line line = costsCredit ? openFor(invocation, nowNanos) : lineOf(invocation);
    if (line != null && costsCredit) {
      line.onRefused(nowNanos);
    } else if (line != null) {
      line.onWithdrawn();
    }
    if (waits && invocation.request() != null && !invocation.urgent) {
      delayed.add(new Delayed(invocation, reason, nowNanos));
    } else {
      way.finish(invocation, invocation.refusal(reason));
    }
  }

  private @Nullable Line lineOf(PendingInvocation invocation) {
    return lines.isEmpty() || invocation.urgent ? null : lines.get(invocation.object);
  }

  /** A line that opens for an invocation which is ending has yet to count that one off. */
  private @Nullable Line openFor(PendingInvocation ending, long nowNanos) {
    if (!ending.urgent && mayOpen(ending.object)) {
      open(ending.object, way.underWayTo(ending.object) + 1, nowNanos);
    }
    return lineOf(ending);
  }

  private boolean mayOpen(ObjectAddress object) {
    return lines.size() < LINES_MAX && !lines.containsKey(object);
  }

  private void open(ObjectAddress object, int underWay, long nowNanos) {
    lines.put(
        object, new Line(limits, way::pass, way::finish, underWay, patientUntilNanos, nowNanos));
  }
}
