package dev.holdfast.server.backup;

import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits on the loop by looking again and again, so that no path of a request knows of backups. */
public final class Polling {
  private static final long PERIOD_NANOS = Duration.ofMillis(2).toNanos();
  private static final int LOOKS_MAX = 4000;

  private Polling() {}

  /** Runs a step on the loop, where its {@link NotNowException} must not pass for a bug. */
  static <T> CompletableFuture<T> on(Loop loop, Supplier<CompletableFuture<T>> step) {
    return loop.ask(
            () -> {
              try {
                return step.get();
              } catch (NotNowException refusal) {
                return CompletableFuture.<T>failedFuture(refusal);
              }
            })
        .thenCompose(outcome -> outcome);
  }

  /** Call it on the loop. It fails after some seconds, or as soon as {@code fenced} is true. */
  public static CompletableFuture<Void> until(
      Loop loop, BooleanSupplier fenced, BooleanSupplier done) {
    var outcome = new CompletableFuture<Void>();
    look(loop, fenced, done, LOOKS_MAX, outcome);
    return outcome;
  }

  private static void look(
      Loop loop,
      BooleanSupplier fenced,
      BooleanSupplier done,
      int left,
      CompletableFuture<Void> outcome) {
    if (fenced.getAsBoolean()) {
      outcome.completeExceptionally(new NotNowException("A shard has changed hands."));
    } else if (done.getAsBoolean()) {
      outcome.complete(null);
    } else if (left == 0) {
      outcome.completeExceptionally(new NotNowException("A shard's log is not moving."));
    } else {
      loop.after(PERIOD_NANOS, () -> look(loop, fenced, done, left - 1, outcome));
    }
  }
}
