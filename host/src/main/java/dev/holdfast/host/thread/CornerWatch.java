package dev.holdfast.host.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets bulk work out of its corner while something else has taken most of that. Requests do wait
 * for the store and the collector in the end, however idle their own cores are.
 */
final class CornerWatch {
  private static final Logger log = LoggerFactory.getLogger(CornerWatch.class);
  private static final Path TIMES = Path.of("/proc/stat");
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** A core that is idle, or runs nice threads, for no more ticks of 10 ms has been taken. */
  private static final int SPARE_TICKS_MAX = 2;

  private static final int CALM_LOOKS = 25;

  // The places of those times in a core's line.
  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;

  private final BitSet corner;
  private final BitSet allowed;
  private final Map<Integer, Long> spareTicks = new HashMap<>();
  private final Set<Integer> letOut = new HashSet<>();

  CornerWatch(BitSet corner, BitSet allowed) {
    this.corner = corner;
    this.allowed = allowed;
  }

  void start() {
    Thread.ofPlatform()
        .name("corner-watch")
        .daemon()
        .inheritInheritableThreadLocals(false)
        .start(this::watch);
  }

  /** Takes the lines of {@code /proc/stat}, and judges the time since the last ones. */
  boolean isTaken(List<String> times) {
    int taken = 0;
    for (String line : times) {
      String[] fields = line.startsWith("cpu") ? line.split(" ", -1) : new String[] {""};
      String number = fields[0].replace("cpu", "");
      if (!number.isEmpty() && corner.get(Integer.parseInt(number))) {
        long spare =
            Long.parseLong(fields[NICE])
                + Long.parseLong(fields[IDLE])
                + Long.parseLong(fields[WAITING_FOR_DISK]);
        Long before = spareTicks.put(Integer.valueOf(number), spare);
        taken += before != null && spare - before <= SPARE_TICKS_MAX ? 1 : 0;
      }
    }
    return taken > corner.cardinality() / 2;
  }

  void letOut(int threadId) {
    if (Kernel.coresOf(threadId).equals(corner)) {
      Kernel.setCores(threadId, allowed);
      letOut.add(threadId);
    }
  }

  void callBack(int threadId) {
    if (letOut.remove(threadId)) {
      Kernel.setCores(threadId, corner);
    }
  }

  private void watch() {
    Kernel.setCores(Kernel.THIS_THREAD, allowed);
    try {
      for (long calmLooks = 0; ; Thread.sleep(INTERVAL)) {
        if (isTaken(Files.readAllLines(TIMES))) {
          calmLooks = 0;
          Precedence.forEachThread(this::letOut);
        } else if (++calmLooks == CALM_LOOKS) {
          Precedence.forEachThread(this::callBack);
          letOut.clear();
        }
      }
    } catch (IOException | InterruptedException | RuntimeException unreadable) {
      log.debug("Cannot tell whether the corner has been taken", unreadable);
    }
  }
}
