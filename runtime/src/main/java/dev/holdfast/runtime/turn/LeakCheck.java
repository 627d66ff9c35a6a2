package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.HeapGauge;
import dev.holdfast.runtime.port.RuntimePorts;

/**
 * Keeps one object from filling the heap over many turns. When the {@link HeapGauge} finds the heap
 * short, the instance is dropped with all that its fields hold. If the gauge then blames the
 * object, it is suspended. A worker calls this around each run of turns.
 */
final class LeakCheck {
  private final ObjectHost host;
  private final RuntimePorts ports;
  private final Turn turn;
  private int shortagesSeen;

  LeakCheck(ObjectHost host, Turn turn) {
    this.host = host;
    this.turn = turn;
    ports = host.ports();
  }

  /** Returns what to pass to {@link #end}. */
  long begin() {
    int shortages = ports.heap().shortages();
    if (shortages != shortagesSeen) {
      shortagesSeen = shortages;
      turn.discardInstance();
    }
    return ports.allocatedBytes().getAsLong();
  }

  /** Another worker may have the object by now. */
  void end(long allocatedBefore) {
    if (ports.heap().charge(turn.address(), ports.allocatedBytes().getAsLong() - allocatedBefore)) {
      ports.loop().execute(this::suspend);
    }
  }

  private void suspend() {
    if (!host.isFenced()) {
      host.quarantine().suspend(turn.address());
    }
  }
}
