package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Takes the answers that a fenced owner could not save to the shard's next owner. That one asks
 * again anyway, but the service may be failing by then, and a time-out would fire although the call
 * was answered. For the loop only.
 */
final class AnswerHandoff {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Forwarder forwarder;
  private final Clock clock;
  private final IntSupplier format;

  /** Requests share the forwarder's bound, and most of it is left to them. */
  private final long bytesMax;

  private final ArrayDeque<Load> pausing = new ArrayDeque<>();
  private long bytes;

  private record Load(Invocation.Answer answer, long takenAtNanos, long pausedAtNanos) {}

  AnswerHandoff(Forwarder forwarder, Clock clock, IntSupplier format, Limits limits) {
    this.format = format;
    this.forwarder = forwarder;
    this.clock = clock;
    bytesMax = limits.nodeWaitingBytes() / 4;
  }

  /** Has an answer carried from the next flush on, if there is room. */
  void add(Invocation.Answer answer) {
    if (bytes < bytesMax) {
      bytes += answer.weightBytes();
      pausing.addFirst(new Load(answer, clock.nanos(), clock.nanos() - PAUSE_NANOS));
    }
  }

  /** As {@link #add}, if the cluster has reached a format, and so has no earlier release. */
  void addFrom(int firstFormat, Invocation.Answer news) {
    if (format.getAsInt() >= firstFormat) {
      add(news);
    }
  }

  boolean isIdle() {
    return bytes == 0;
  }

  void flush() {
    while (!pausing.isEmpty() && clock.nanos() - pausing.element().pausedAtNanos >= PAUSE_NANOS) {
      Load load = pausing.remove();
      forwarder.carry(load.answer, outcome -> onOutcome(load, outcome));
    }
  }

  private void onOutcome(Load load, Outcome outcome) {
    boolean isUntaken = outcome instanceof Outcome.Miss || outcome instanceof Outcome.Refused;
    if (isUntaken && clock.nanos() - load.takenAtNanos < LIFE_NANOS) {
      pausing.add(new Load(load.answer, load.takenAtNanos, clock.nanos()));
    } else {
      bytes -= load.answer.weightBytes();
    }
  }
}
