package dev.holdfast.replication.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Another thread, for a computation that would hold up the loop. */
public interface Sideline {
  /**
   * Has {@code taker} run on the loop, later, with the result of {@code work}. The work may read
   * nothing that the loop changes. The caller bounds how many are under way.
   */
  <T> void compute(Supplier<T> work, Consumer<T> taker);
}
