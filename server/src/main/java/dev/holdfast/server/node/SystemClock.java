package dev.holdfast.server.node;

import dev.holdfast.runtime.port.Clock;
import dev.holdfast.server.http.KeyClock;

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

  @Override
  public long clusterMillis() {
    return KeyClock.at(wallMillis());
  }
}
