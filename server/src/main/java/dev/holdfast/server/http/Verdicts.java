package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.server.turn.HelperThread;
import dev.holdfast.server.turn.HelperThread.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Asks the authenticator about many callers in one trip to the {@link HelperThread}. */
public final class Verdicts {
  /** A batch is cut short after this long, so that the time limit is in effect for each caller. */
  private static final long BATCH_NANOS = Duration.ofMillis(5).toNanos();

  private static final int BATCH_MAX = 256;

  private Verdicts() {}

  /**
   * Returns the verdicts on as many of the first callers as fit in one trip, in their order. The
   * caller on whom the authenticator gets stuck is refused.
   */
  public static <C> List<Routed> onFirstOf(Stream<C> callers, Function<C, Routed> ask) {
    List<C> batch = callers.limit(BATCH_MAX).toList();
    var verdicts = new ConcurrentLinkedQueue<Routed>();
    Outcome outcome = HelperThread.run(() -> judge(batch, ask, verdicts));
    var reached = new ArrayList<>(verdicts);
    if (outcome == Outcome.LATE && reached.size() < batch.size()) {
      reached.add(new Routed.Refused(Problems.NODE_FAILED));
    }
    return reached;
  }

  private static <C> void judge(List<C> batch, Function<C, Routed> ask, Queue<Routed> verdicts) {
    long beganAtNanos = System.nanoTime();
    for (C caller : batch) {
      verdicts.add(ask.apply(caller));
      if (System.nanoTime() - beganAtNanos >= BATCH_NANOS || HelperThread.isStopped()) {
        return;
      }
    }
  }
}
