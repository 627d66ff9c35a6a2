package dev.holdfast.host.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a large host's threads off {@linkplain FullCores cores that are full}, and lets a hot
 * thread that never rests keep its core. That core is then full, so other nodes on the machine
 * leave it too. Only Linux tells. See journal/a-starved-sale.md.
 */
public final class CoreWatch {
  private static final Logger log = LoggerFactory.getLogger(CoreWatch.class);
  private static final Path TIMES = Path.of("/proc/stat");

  /** Linux counts in hundredths of a second, so a shorter one would miss a core's few idle ones. */
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** A thread that runs or waits for a core for this much of the time has none to lose. */
  private static final double RESTLESS_SHARE = 0.8;

  private static final int CORES_MIN = 8;
  private static final Map<Integer, Threads.Times> hot = new ConcurrentHashMap<>();

  private CoreWatch() {}

  /** Watches on a thread of its own, for as long as the process lives. Call it once. */
  public static void start() {
    if (Placement.allowedCores().cardinality() >= CORES_MIN) {
      Errands.start("cores", CoreWatch::run);
    }
  }

  /**
   * Runs {@code work} on the calling thread, which is the only one that a crowd's requests have.
   */
  public static void whileHot(Runnable work) {
    int id = Precedence.currentThreadId();
    Threads.timesOf(id).ifPresent(times -> hot.put(id, times));
    try {
      work.run();
    } finally {
      hot.remove(id);
    }
  }

  /** It gives its core up once the others are idle for longer than it runs there. */
  static boolean keepsCore(double ranShare, double waitedShare, double idleShare) {
    return ranShare + waitedShare >= RESTLESS_SHARE
        && (ranShare >= RESTLESS_SHARE || ranShare > idleShare);
  }

  private static void run() {
    Precedence.carryRequests();
    if (Knobs.env("APART")) Precedence.cornerCompilers();
    var cores = new FullCores();
    try {
      for (long then = System.nanoTime(); ; ) {
        Thread.sleep(PERIOD);
        BitSet full = cores.onReading(Files.readAllLines(TIMES), Placement.allowedCores());
        if (Knobs.env("IRQ")) full.clear(31);
        long now = System.nanoTime();
        Placement.arrange(Knobs.noshun > 0 ? new BitSet() : full, coresToKeep(now - then, cores.idleShare()));
        then = now;
      }
    } catch (IOException | InterruptedException | RuntimeException over) {
      log.debug("The cores are not watched any more", over);
      Placement.arrange(new BitSet(), Map.of());
    }
  }

  private static Map<Integer, Integer> coresToKeep(long elapsedNanos, double idleShare) {
    var kept = new HashMap<Integer, Integer>();
    hot.forEach((id, then) -> {
      Threads.Times now = Threads.timesOf(id).orElse(then);
      hot.replace(id, now);
      double ran = (double) (now.ranNanos() - then.ranNanos()) / elapsedNanos;
      double waited = (double) (now.waitedNanos() - then.waitedNanos()) / elapsedNanos;
      if (Knobs.nokeep == 0 && keepsCore(ran, waited, idleShare)) {
        Threads.lastCoreOf(id)
            .filter(core -> !kept.containsValue(core))
            .ifPresent(core -> kept.put(id, core));
      }
    });
    return kept;
  }
}
