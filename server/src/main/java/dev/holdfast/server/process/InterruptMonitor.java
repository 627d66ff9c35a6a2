package dev.holdfast.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the process off the cores that take most of the devices' interrupts. A disk or a network
 * card with one queue sends all of them to one core. A thread there gets so little done that it may
 * never catch up, and Linux, which does not count that time, sees no reason to move it.
 *
 * <p>A core is avoided if it takes more than four times an even share. So fewer than a quarter of
 * the cores can be, and none where there are at most four or the interrupts are spread out.
 */
public final class InterruptMonitor {
  private static final Logger log = LoggerFactory.getLogger(InterruptMonitor.class);
  private static final Path INTERRUPTS = Path.of("/proc/interrupts");
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Pattern SPACES = Pattern.compile(" +");
  private static final int EVEN_SHARES_MAX = 4;

  /** Fewer in a period slow no core, and say nothing about where the next rush's will go. */
  private static final long SIGNIFICANT_INTERRUPTS = 2_000;

  private Map<Integer, Long> countsByCore = Map.of();
  private BitSet interrupted = new BitSet();

  InterruptMonitor() {}

  /** Watches for as long as the process lives, if the system has anything to show. */
  public static void start() {
    Thread.ofPlatform().name("interrupts").daemon().start(new InterruptMonitor()::watch);
  }

  /**
   * Takes the lines of {@code /proc/interrupts}, and returns the allowed cores that are to be
   * avoided. The first reading covers the time since the host started.
   */
  BitSet update(List<String> lines, BitSet allowed) {
    Map<Integer, Long> counts = parse(lines);
    var recent = new HashMap<Integer, Long>();
    for (int core : allowed.stream().toArray()) {
      long count = counts.getOrDefault(core, 0L) - countsByCore.getOrDefault(core, 0L);
      // A counter wraps around at 32 bits, and vanishes with its device.
      recent.put(core, Math.max(0, count));
    }
    countsByCore = counts;
    long total = recent.values().stream().mapToLong(Long::longValue).sum();
    if (total >= SIGNIFICANT_INTERRUPTS) {
      interrupted = new BitSet();
      recent.forEach(
          (core, count) -> interrupted.set(core, count * recent.size() > EVEN_SHARES_MAX * total));
    }
    return interrupted;
  }

  private void watch() {
    try {
      for (var avoided = new BitSet(); ; Thread.sleep(PERIOD)) {
        BitSet cores = update(Files.readAllLines(INTERRUPTS), Affinity.allowedCores());
        if (!cores.equals(avoided)) {
          log.info("Keeping off the cores {}, which take most of the host's interrupts", cores);
          Affinity.avoid(cores);
          avoided = cores;
        }
      }
    } catch (IOException | InterruptedException | RuntimeException unreadable) {
      log.debug("Cannot tell which cores take the interrupts", unreadable);
    }
  }

  /**
   * The first line names the cores. A device's line starts with a number, and a timer's does not.
   */
  private static Map<Integer, Long> parse(List<String> lines) {
    List<Integer> cores =
        SPACES
            .splitAsStream(lines.getFirst().strip())
            .map(name -> Integer.parseInt(name.substring("CPU".length())))
            .toList();
    var counts = new HashMap<Integer, Long>();
    for (String line : lines.subList(1, lines.size())) {
      String[] fields = SPACES.split(line.strip(), cores.size() + 2);
      if (fields.length > cores.size() && Character.isDigit(fields[0].charAt(0))) {
        for (int i = 0; i < cores.size(); i++) {
          counts.merge(cores.get(i), Long.parseLong(fields[i + 1]), Long::sum);
        }
      }
    }
    return counts;
  }
}
