package dev.holdfast.runtime.backup.upload;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs what blocks on the bucket away from the loop, and brings each outcome back to it. */
record Errands(Executor threads, Executor loop) {
  interface Job<T> {
    T run() throws IOException;
  }

  <T> void run(Job<T> job, Consumer<T> done, Consumer<String> failed) {
    threads.execute(() -> {
      try {
        T result = job.run();
        loop.execute(() -> done.accept(result));
      } catch (IOException | RuntimeException failure) {
        // Whatever a bucket's library throws, the node goes on serving.
        String why = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        loop.execute(() -> failed.accept(why));
      }
    });
  }
}
