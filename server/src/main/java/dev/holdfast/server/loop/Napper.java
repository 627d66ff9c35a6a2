package dev.holdfast.server.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Loop} rests between bursts at a brisk {@link Pace}. While it naps it does not listen
 * to its sockets, so what arrives on them wakes nobody, and is read together afterwards.
 */
public final class Napper {
  private final Pace pace;
  private final BooleanSupplier drowsy;
  private final boolean light;
  private volatile @Nullable Thread sleeper;

  private Napper(long beatNanos, BooleanSupplier drowsy, boolean light) {
    this.pace = new Pace(beatNanos);
    this.drowsy = drowsy;
    this.light = light;
  }

  static Napper never() {
    return new Napper(0, () -> false, false);
  }

  /** Begins a burst at most once a beat. */
  public static Napper deep(long beatNanos) {
    return new Napper(beatNanos, () -> true, false);
  }

  /**
   * Naps only while it expects a task to be posted, and gets up for that at once. So it delays no
   * answer, and no client that is alone.
   */
  public static Napper untilPosted(long beatNanos, BooleanSupplier expectsTask) {
    return new Napper(beatNanos, expectsTask, true);
  }

  void nap(BooleanSupplier hasTasks) {
    if (pace.isBrisk() && drowsy.getAsBoolean()) {
      sleeper = light ? Thread.currentThread() : null;
      if (!hasTasks.getAsBoolean()) {
        LockSupport.parkNanos(pace.remainingNanos(System.nanoTime()));
      }
      sleeper = null;
    }
  }

  void onBurst() {
    pace.began(System.nanoTime());
  }

  /** Any thread may call it. */
  void onPosted() {
    Thread thread = sleeper;
    if (thread != null) {
      LockSupport.unpark(thread);
    }
  }
}
