package dev.holdfast.host.thread;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does one thing for many nodes or shards at the same time. */
public final class Together {
  /** The thing. */
  public interface Step<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private Together() {}

  /** Returns when all have ended. The first to fail interrupts the others, and is thrown. */
  public static <T> void each(Collection<T> items, int atOnce, Step<T> step)
      throws IOException, InterruptedException {
    ExecutorService threads =
        Executors.newFixedThreadPool(atOnce, Thread.ofPlatform().daemon().factory());
    try {
      var ends = new ExecutorCompletionService<T>(threads);
      for (T item : items) {
        var _ =
            ends.submit(() -> {
              step.run(item);
              return item;
            });
      }
      for (int left = items.size(); left > 0; left--) {
        ends.take().get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }
}
