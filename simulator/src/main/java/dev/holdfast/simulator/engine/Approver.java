package dev.holdfast.simulator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A payment provider that approves each charge after a log-normal delay, as in the sale, unless it
 * is down.
 */
final class Approver implements CallTransport {
  static final long DELAY_NANOS_MAX = TimeUnit.SECONDS.toNanos(1);

  private static final long MEDIAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double DELAY_SIGMA = 0.6;
  private static final Answered APPROVED =
      new Answered(200, "{\"status\":\"approved\"}".getBytes(UTF_8));

  private static final Answered DOWN = new Answered(503, new byte[0]);

  private final Clock clock;
  private final Random random = new Random(1);
  private final PriorityQueue<Charge> open =
      new PriorityQueue<>(Comparator.comparingLong(Charge::dueAtNanos));

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  private boolean isDown;

  private record Charge(long dueAtNanos, Consumer<Outcome> done) {}

  Approver(Clock clock) {
    this.clock = clock;
  }

  @Override
  public Executor thread() {
    return tasks::add;
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    long delayNanos = (long) (MEDIAN_DELAY_NANOS * Math.exp(DELAY_SIGMA * random.nextGaussian()));
    open.add(new Charge(clock.nanos() + Math.min(delayNanos, DELAY_NANOS_MAX), done));
  }

  void setDown(boolean down) {
    isDown = down;
  }

  boolean hasWork() {
    return !tasks.isEmpty() || (!open.isEmpty() && open.element().dueAtNanos <= clock.nanos());
  }

  /** Plays the calls' thread, until it has nothing to do. */
  void run() {
    while (hasWork()) {
      if (tasks.isEmpty()) {
        open.remove().done.accept(isDown ? DOWN : APPROVED);
      } else {
        tasks.remove().run();
      }
    }
  }
}
