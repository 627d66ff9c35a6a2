package dev.holdfast.runtime.routing;

import java.util.function.Consumer;

/** Whoever sent an invocation, as its owner sees them. They are told one outcome, on the loop. */
public interface Sender extends Consumer<Outcome> {
  /** Returns whether nobody waits for the outcome any more. Any thread may ask. */
  boolean hasGone();

  /** Returns the sender that {@link #hasGone} asks in its turn, for a worker to fetch ahead. */
  default Sender origin() {
    return this;
  }

  /** Returns the same sender, but {@code action} runs before it is told the outcome. */
  default Sender after(Runnable action) {
    return new Sender() {
      @Override
      public boolean hasGone() {
        return Sender.this.hasGone();
      }

      @Override
      public Sender origin() {
        return Sender.this;
      }

      @Override
      public void accept(Outcome outcome) {
        action.run();
        Sender.this.accept(outcome);
      }
    };
  }
}
