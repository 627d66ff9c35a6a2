package dev.holdfast.server.call;

import java.util.ArrayList;
import java.util.List;

/**
 * An HTTP/2 connection's round trips, of which one at a time is under way. Each shows that the
 * service has got all that was written before it began. For the connection's thread only.
 */
final class Pings {
  private final Runnable send;
  private List<Runnable> present = List.of();
  private List<Runnable> next = new ArrayList<>();

  Pings(Runnable send) {
    this.send = send;
  }

  /** Runs a task after a round trip that has yet to begin, or never if the service is silent. */
  void afterNext(Runnable task) {
    next.add(task);
    begin();
  }

  void onAcknowledged() {
    present.forEach(Runnable::run);
    present = List.of();
    begin();
  }

  private void begin() {
    if (present.isEmpty() && !next.isEmpty()) {
      present = next;
      next = new ArrayList<>();
      send.run();
    }
  }
}
