package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.List;

/** A node's {@link Dispatcher} for each destination, and their way out. For the loop only. */
public final class Dispatchers {
  /** A provider takes milliseconds to answer, and each hand-off wakes threads at both ends. */
  private static final long BATCH_NANOS = 1_000_000;

  private final RuntimePorts ports;
  private final List<Dispatcher> all;
  private long flushedAtNanos;

  /** Makes dispatchers with nothing to send. */
  public Dispatchers(List<Destination> destinations, RuntimePorts ports) {
    this.ports = ports;
    flushedAtNanos = ports.clock().nanos() - BATCH_NANOS;
    all = destinations.stream().map(to -> new Dispatcher(to, ports)).toList();
  }

  /** Returns one for each destination. */
  public List<Dispatcher> all() {
    return all;
  }

  /** Starts the attempts that the limits allow, and flushes the transport if a batch is due. */
  public void flush() {
    all.forEach(Dispatcher::flush);
    long now = ports.clock().nanos();
    if (now - flushedAtNanos >= BATCH_NANOS) {
      flushedAtNanos = now;
      ports.calls().flush();
    }
  }

  /** Returns whether any call is waiting for the limits to let it start. */
  public boolean haveQueue() {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).hasQueue()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of attempts under way. */
  public int inFlight() {
    return all.stream().mapToInt(Dispatcher::inFlight).sum();
  }
}
