package dev.holdfast.simulator.world;

import dev.holdfast.runtime.port.CallTransport;
import java.util.function.Consumer;

/** The services that a simulated cluster calls. */
@FunctionalInterface
public interface Outside {
  /** Takes an attempt, and calls {@code done} once, later, when its outcome reaches the caller. */
  void send(CallTransport.Attempt attempt, Consumer<CallTransport.Outcome> done);
}
