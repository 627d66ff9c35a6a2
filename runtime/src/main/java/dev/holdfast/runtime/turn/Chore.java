package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import java.util.function.Consumer;

/** A turn of the runtime's own, which runs none of the application's code and so cannot fail. */
public record Chore(Consumer<Turn> work) implements Event {
  @Override
  public void run(Turn turn) {
    work.accept(turn);
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {}
}
