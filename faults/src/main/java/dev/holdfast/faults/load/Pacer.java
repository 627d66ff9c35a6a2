package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Begins operations at a steady rate, each on a virtual thread, whether or not earlier ones have
 * ended. One that is due while too many are under way is left out.
 */
public final class Pacer {
  private final int inFlightMax;
  private final Semaphore slots;
  private final Thread thread;
  private volatile boolean stopping;

  public Pacer(int perSecond, int inFlightMax, Runnable operation) {
    this.inFlightMax = inFlightMax;
    slots = new Semaphore(inFlightMax);
    thread = Thread.ofPlatform().daemon().name("pacer").start(() -> pace(perSecond, operation));
  }

  /** Begins no more operations. */
  public void stop() {
    stopping = true;
  }

  /** Returns whether it has stopped, and every operation has ended. */
  public boolean isIdle() {
    return !thread.isAlive() && slots.availablePermits() == inFlightMax;
  }

  private void pace(int perSecond, Runnable operation) {
    long origin = Time.now();
    for (long begun = 0; !stopping; Time.sleep(Duration.ofMillis(1))) {
      for (long due = (Time.now() - origin) * perSecond / Time.SECOND; begun < due; begun++) {
        if (slots.tryAcquire()) {
          Thread.startVirtualThread(() -> run(operation));
        }
      }
    }
  }

  private void run(Runnable operation) {
    try {
      operation.run();
    } finally {
      slots.release();
    }
  }
}
