package dev.holdfast.server.loop;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The right to run a {@link Loop}, which the loop's own thread may lend to one that also runs work
 * that could block. The lender stands by, and takes the loop back if one piece of such work lasts
 * from one look to the next.
 */
final class Baton {
  private static final long LOOK_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Odd while the borrower is aside. Whoever makes it even again has the loop, so the two never run
   * it together.
   */
  private final AtomicLong steps = new AtomicLong();

  private @Nullable Thread promised;
  private volatile @Nullable Thread borrower;
  private volatile @Nullable Thread lender;

  /** The lender stops looking while there is no work aside, or an idle node would never rest. */
  private volatile boolean lenderSleeps;

  private Runnable onTakenBack = () -> {};

  boolean isHeldBy(Thread thread) {
    return thread.equals(borrower);
  }

  /** Call it on the loop's own thread. */
  void promiseTo(Thread thread) {
    promised = thread;
  }

  /** Call it between bursts. If it lends the loop, it returns true once it has the loop again. */
  boolean lendIfPromised() {
    if (promised == null) {
      return false;
    }
    lender = Thread.currentThread();
    borrower = promised;
    LockSupport.unpark(promised);
    promised = null;
    standBy();
    return true;
  }

  /** For the borrower. Returns whether it still has the loop. */
  boolean runAside(Runnable work, Runnable ifTakenBack) {
    onTakenBack = ifTakenBack;
    long step = steps.incrementAndGet();
    if (lenderSleeps) {
      lenderSleeps = false;
      LockSupport.unpark(lender);
    }
    work.run();
    if (steps.compareAndSet(step, step + 1)) {
      return true;
    }
    while (isHeldBy(Thread.currentThread())) {
      Thread.yield();
    }
    return false;
  }

  /** For the borrower, while it is not aside. */
  void giveBack() {
    borrower = null;
    LockSupport.unpark(lender);
  }

  private void standBy() {
    while (borrower != null) {
      long seen = steps.get();
      long since = System.nanoTime();
      LockSupport.parkNanos(LOOK_NANOS);
      if (seen % 2 == 0) {
        sleepWhileAt(seen);
      } else if (System.nanoTime() - since >= LOOK_NANOS && steps.compareAndSet(seen, seen + 1)) {
        onTakenBack.run();
        borrower = null;
      }
    }
  }

  private void sleepWhileAt(long step) {
    lenderSleeps = true;
    if (steps.get() == step && borrower != null) {
      LockSupport.park();
    }
    lenderSleeps = false;
  }
}
