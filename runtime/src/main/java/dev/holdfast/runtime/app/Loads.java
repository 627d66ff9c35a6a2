package dev.holdfast.runtime.app;

import java.util.function.Supplier;

/** The loads of an application that a node may load afresh. Any thread may use it. */
public interface Loads {
  /** Returns the load that the calling thread must use now. */
  AppDefinition newest();

  /**
   * Runs work for which {@link #newest} is, if the node can make one, a load that only such work
   * uses. Stops of other code do not replace that, and its own stops replace no other.
   */
  default <R> R aside(Supplier<R> work) {
    return work.get();
  }
}
