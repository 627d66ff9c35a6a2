package dev.holdfast.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;

/**
 * Keeps one busy thread on its core, and so with its caches. Linux moves such a thread whenever
 * another has woken on its core. The pin is lifted when the thread has little to do, or often waits
 * for that core. Only its own thread may use it. See journal/tracing-the-tails.md.
 */
public final class CorePin {
  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");
  private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 8 && System.getenv("UNPINNED") == null;
  private static final long REVIEW_NANOS = Duration.ofMillis(200).toNanos();

  /** An idle thread so seldom reads the kernel's counts. */
  private static final int BURSTS_PER_REVIEW_MIN = 64;

  private static final double RUNNING_SHARE_MIN = 0.5;
  private static final double WAITING_SHARE_MAX = 0.25;

  private long reviewedAtNanos = System.nanoTime();
  private long ranNanos;
  private long waitedNanos;
  private int bursts;
  private boolean pinned;

  /** Call it after each burst of work. */
  public void onBurst(long nowNanos) {
    if (HAS_SPARE_CORES
        && ++bursts >= BURSTS_PER_REVIEW_MIN
        && nowNanos - reviewedAtNanos >= REVIEW_NANOS) {
      setPinned(deservesPin(nowNanos - reviewedAtNanos));
      reviewedAtNanos = nowNanos;
      bursts = 0;
    }
  }

  /** Lets the thread run anywhere again. */
  public void lift() {
    setPinned(false);
  }

  private boolean deservesPin(long elapsedNanos) {
    try {
      String[] counts = Files.readString(SCHEDSTAT).split(" ", 3);
      long ran = Long.parseLong(counts[0]) - ranNanos;
      long waited = Long.parseLong(counts[1]) - waitedNanos;
      ranNanos += ran;
      waitedNanos += waited;
      return ran > RUNNING_SHARE_MIN * elapsedNanos
          && (!pinned || waited < WAITING_SHARE_MAX * elapsedNanos);
    } catch (IOException notLinux) {
      return false;
    }
  }

  private void setPinned(boolean wanted) {
    if (wanted && !pinned) {
      var here = new BitSet();
      Kernel.currentCore().ifPresent(here::set);
      Kernel.setCores(Kernel.THIS_THREAD, here);
    } else if (pinned && !wanted) {
      Kernel.setCores(Kernel.THIS_THREAD, Kernel.coresOf((int) ProcessHandle.current().pid()));
    }
    pinned = wanted;
  }
}
