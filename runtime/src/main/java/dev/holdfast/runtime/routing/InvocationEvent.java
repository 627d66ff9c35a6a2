package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.port.Refusal;
import java.util.function.Consumer;

/**
 * An {@link Invocation} that has reached its object's owner. Whatever happens, it has one outcome.
 */
public interface InvocationEvent extends ExternalEvent {
  /** Returns who is told the outcome. Within a turn, tell it only by way of the gate (G1). */
  Consumer<Outcome> done();

  @Override
  default void refused(Refusal reason) {
    done().accept(new Outcome.Refused(reason));
  }

  @Override
  default void abandoned() {
    done().accept(Outcome.Miss.UNKNOWN);
  }
}
