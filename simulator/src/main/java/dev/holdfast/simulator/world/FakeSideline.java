package dev.holdfast.simulator.world;

import dev.holdfast.replication.port.Sideline;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Time;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes long enough for records to change, and for a pause to begin, before a result is used. */
final class FakeSideline implements Sideline {
  private static final long WORK_NANOS = Time.millis(5);

  private final Loop loop;
  private final Loop.Source results;

  FakeSideline(Loop loop) {
    this.loop = loop;
    results = loop.newSource();
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> taker) {
    loop.offLoop(
        WORK_NANOS,
        () -> {
          T result = work.get();
          results.post(() -> taker.accept(result));
        });
  }
}
