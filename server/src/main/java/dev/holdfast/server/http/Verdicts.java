package dev.holdfast.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.sandbox.HelperThread;
import dev.holdfast.sandbox.HelperThread.Outcome;
import dev.holdfast.server.metrics.Outcomes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Asks the authenticator about many callers in one trip to the {@link HelperThread}. */
public final class Verdicts {
  private static final Outcomes OUTCOMES = new Outcomes();

  /** A batch is cut short after this long, so that the time limit is in effect for each caller. */
  private static final long BATCH_NANOS = Duration.ofMillis(5).toNanos();

  static final int BATCH_MAX = 256;

  /**
   * The verdicts of one trip.
   *
   * @param settled completes once the last of them may be told to its client. A call that is paused
   *     may have shared state half changed, so its client must not yet take it for over.
   * @param heldUpOthers whether the last of them had to be waited out, or to be followed by a
   *     reload
   */
  record Trip(List<Routed> verdicts, CompletableFuture<Void> settled, boolean heldUpOthers) {
    boolean endsWith(int index) {
      return index == verdicts.size() - 1;
    }
  }

  private Verdicts() {}

  /** Returns how often an authenticator has been asked in this process, and has thrown or hung. */
  public static Outcomes.Tally tally() {
    return OUTCOMES.tally();
  }

  /**
   * Returns the verdicts on as many of the first callers as fit in one trip, in their order. The
   * caller on whom the authenticator gets stuck is refused.
   */
  public static <C> List<Routed> onFirstOf(Stream<C> callers, Function<C, Routed> ask) {
    return tripFor(callers, ask).verdicts;
  }

  static <C> Trip tripFor(Stream<C> callers, Function<C, Routed> ask) {
    var batch = new ConcurrentLinkedQueue<>(callers.limit(BATCH_MAX).toList());
    int size = batch.size();
    var verdicts = new ConcurrentLinkedQueue<Routed>();
    var settled = new CompletableFuture<Void>();
    Outcome outcome =
        HelperThread.run(() -> {
          judge(batch, ask, verdicts);
          settled.complete(null);
        });
    batch.clear(); // A helper that is left behind must not keep other callers' bodies in memory.
    var reached = new ArrayList<>(verdicts);
    if (outcome != Outcome.ENDED && outcome != Outcome.SPOILED && reached.size() < size) {
      reached.add(new Routed.Refused(Problems.NODE_FAILED));
    }
    for (Routed verdict : reached) {
      OUTCOMES.count(
          verdict instanceof Routed.Refused(Response it) && it.equals(Problems.NODE_FAILED));
    }
    return outcome == Outcome.PAUSED
        ? new Trip(reached, settled, false)
        : new Trip(reached, completedFuture(null), outcome != Outcome.ENDED);
  }

  private static <C> void judge(Queue<C> batch, Function<C, Routed> ask, Queue<Routed> verdicts) {
    long beganAtNanos = System.nanoTime();
    for (C caller = batch.poll(); caller != null; caller = batch.poll()) {
      Routed verdict = ask.apply(caller);
      if (HelperThread.isStopped()) {
        return; // The thread that waits refuses this caller.
      }
      verdicts.add(verdict);
      if (HelperThread.hasSpoiled() || System.nanoTime() - beganAtNanos >= BATCH_NANOS) {
        return;
      }
    }
  }
}
