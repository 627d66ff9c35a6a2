package dev.holdfast.runtime.turn;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node's suspect events run one at a time. A death makes suspects of all the turns that were
 * slow at that moment, and if they ran together again, a second death would condemn them all.
 *
 * <p>The queue holds at most one trial for each object in memory. For the loop only.
 */
final class Trials {
  /** A suspect that merely blocks must not hold up the others for longer than this. */
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(3);

  private final ArrayDeque<Trial> waiting = new ArrayDeque<>();
  private @Nullable Supervisor running;
  private long runningSinceNanos;

  private record Trial(Supervisor object, long askedAtNanos) {}

  void add(Supervisor object, long nowNanos) {
    waiting.add(new Trial(object, nowNanos));
    advance(nowNanos);
  }

  /** The object's trial has ended, or will never begin. */
  void remove(Supervisor object) {
    waiting.removeIf(it -> it.object == object);
    if (running == object) {
      running = null;
    }
  }

  /** Starts the trials whose time has come. */
  void advance(long nowNanos) {
    while (!waiting.isEmpty()
        && (running == null
            || nowNanos - runningSinceNanos >= WAIT_NANOS_MAX
            || nowNanos - waiting.element().askedAtNanos >= WAIT_NANOS_MAX)) {
      running = waiting.remove().object;
      runningSinceNanos = nowNanos;
      running.accuse(true);
    }
  }
}
