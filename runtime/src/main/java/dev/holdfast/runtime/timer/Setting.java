package dev.holdfast.runtime.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.parking.Notice;

/**
 * What an object stores of a timer.
 *
 * @param failures how often the handler has thrown
 * @param queue which of the {@link WaitingTimers}' queues has the timer in place of the index, or
 *     empty if none has
 */
record Setting(long dueMillis, int failures, Guards guards, String queue) {
  /** A timer is parked at this many failures, which take about thirteen seconds. */
  static final int FAILURES_MAX = Notice.Kind.TIMER.throwsUntilParked();

  Setting(long dueMillis, int failures, Guards guards) {
    this(dueMillis, failures, guards, "");
  }

  /** A setting that ends after its failures guards all the calls made by its time. */
  static Setting decode(byte[] stored) {
    var in = new Decoder(stored);
    long dueMillis = in.number();
    int failures = in.count();
    return in.hasMore()
        ? new Setting(dueMillis, failures, Guards.read(in), in.text())
        : new Setting(dueMillis, failures, new Guards.MadeBy(dueMillis));
  }

  /** A parked timer has a notice, and no row in the index. */
  boolean isParked() {
    return failures >= FAILURES_MAX;
  }

  boolean isWaiting() {
    return !queue.isEmpty();
  }

  Setting inQueue(String newQueue) {
    return new Setting(dueMillis, failures, guards, newQueue);
  }

  byte[] encode() {
    Encoder out = new Encoder(64).number(dueMillis).number(failures);
    if (isWaiting() || !guards.equals(new Guards.MadeBy(dueMillis))) {
      guards.write(out);
      out.text(queue);
    }
    return out.toBytes();
  }
}
