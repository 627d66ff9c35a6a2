package dev.holdfast.server.node;

import dev.holdfast.host.log.Halt;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.port.Sideline;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Computes beside the loop, on a thread that ends when it has had no work for a while. */
final class SideThread implements Sideline {
  private final Executor thread = Errands.pool("sideline", 1);
  private final Executor loop;

  SideThread(Executor loop) {
    this.loop = loop;
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> taker) {
    thread.execute(() -> {
      try {
        T result = work.get();
        loop.execute(() -> taker.accept(result));
      } catch (Throwable unexpected) {
        Halt.because("an unexpected exception beside the loop", unexpected);
      }
    });
  }
}
