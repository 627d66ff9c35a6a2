package dev.holdfast.host.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cores to which Linux sends most of the devices' interrupts.
 *
 * <p>A disk with one queue, as many virtual machines have, ends every sync on the same core. That
 * takes half of the core under load, yet the scheduler leaves a busy thread there for hundreds of
 * milliseconds. See journal/the-slow-seconds.md.
 */
final class Interrupts {
  private static final Logger log = LoggerFactory.getLogger(Interrupts.class);
  private static final Path COUNTS = Path.of("/proc/interrupts");

  /** So fewer than a quarter of the cores can qualify, and none if devices have a queue on each. */
  private static final int FAIR_SHARES_MAX = 4;

  private Interrupts() {}

  /** Judges by the counts since the machine started. Returns none where there are no counts. */
  static BitSet busiestCores() {
    try {
      return busiestCores(Files.readAllLines(COUNTS));
    } catch (IOException | RuntimeException unreadable) {
      log.debug("Cannot tell which cores take interrupts", unreadable);
      return new BitSet();
    }
  }

  /** The first line names the cores that are online. A device's line begins with a number. */
  static BitSet busiestCores(List<String> table) {
    String[] cores = fieldsOf(table.getFirst());
    long[] counts = new long[cores.length];
    for (String line : table) {
      String[] fields = fieldsOf(line);
      if (fields[0].matches("\\d+:")) {
        Arrays.setAll(counts, i -> counts[i] + Long.parseLong(fields[i + 1]));
      }
    }
    long total = Arrays.stream(counts).sum();
    var busiest = new BitSet();
    for (int i = 0; i < cores.length; i++) {
      if (counts[i] * cores.length > FAIR_SHARES_MAX * total) {
        busiest.set(Integer.parseInt(cores[i].substring("CPU".length())));
      }
    }
    return busiest;
  }

  private static String[] fieldsOf(String line) {
    return line.strip().split("\\s+", -1);
  }
}
