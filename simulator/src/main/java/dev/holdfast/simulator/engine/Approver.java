package dev.holdfast.simulator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A payment provider that approves each charge a tenth of a second after it is sent, unless it is
 * down.
 */
final class Approver implements CallTransport {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Answered APPROVED =
      new Answered(200, "{\"status\":\"approved\"}".getBytes(UTF_8));

  private static final Answered DOWN = new Answered(503, new byte[0]);

  private final Clock clock;
  private final ArrayDeque<Charge> open = new ArrayDeque<>();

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
    open.add(new Charge(clock.nanos() + DELAY_NANOS, done));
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
