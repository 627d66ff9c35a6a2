package dev.holdfast.server.node;

import dev.holdfast.runtime.port.Clock;

/** The machine's clocks. */
final class SystemClock implements Clock {
  private final long origin = System.nanoTime();

  @Override
  public long nanos() {
    return System.nanoTime() - origin;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }
}
