package dev.holdfast.runtime.forward;

import java.util.function.Consumer;

/** Whoever awaits an errand's outcome, as the object's owner sees it. Tell it on the loop. */
public interface Sender extends Consumer<Outcome> {
  /** Returns whether the errand's client has gone. Any thread may ask. */
  boolean isCancelled();
}
