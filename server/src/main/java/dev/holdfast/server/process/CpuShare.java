package dev.holdfast.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the share of its cores that this node can have: what neither the machine's host nor
 * other processes take. Its own use does not count, so an owner and a follower can be compared.
 * Only Linux tells. See journal/the-best-host.md.
 */
public final class CpuShare {
  private static final Logger log = LoggerFactory.getLogger(CpuShare.class);
  private static final Path TIMES = Path.of("/proc/stat");
  private static final Path STATUS = Path.of("/proc/self/status");
  private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
  private static final Pattern CORE =
      Pattern.compile("cpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+) \\d+ \\d+ (\\d+).*");
  private static final double TICKS_PER_SECOND = 100;
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A smaller change is not worth waking the loop for. */
  private static final double CHANGE_MIN = 0.05;

  private final BitSet cores;
  private final int processors;
  private Times last = new Times(0, 0, 0, 0);

  /** In seconds. */
  private record Times(double elapsed, double own, double idle, double stolen) {}

  /**
   * @param cores those that the process may run on
   * @param processors how many it may use at once, which a container's quota makes fewer
   */
  CpuShare(BitSet cores, int processors) {
    this.cores = cores;
    this.processors = processors;
  }

  /** Tells {@code listener} of each change, on a thread of its own, until the result is closed. */
  public static AutoCloseable start(DoubleConsumer listener) {
    Thread thread = Thread.ofPlatform().name("share").daemon().start(() -> run(listener));
    return thread::interrupt;
  }

  /** Takes the cores' lines of /proc/stat, and returns the share since the last reading. */
  double onReading(List<String> lines, double elapsedSeconds, double ownSeconds) {
    long idle = 0;
    long stolen = 0;
    for (String line : lines) {
      Matcher core = CORE.matcher(line);
      if (core.matches() && cores.get(Integer.parseInt(core.group(1)))) {
        idle += Long.parseLong(core.group(2)) + Long.parseLong(core.group(3));
        stolen += Long.parseLong(core.group(4));
      }
    }
    Times before = last;
    last =
        new Times(elapsedSeconds, ownSeconds, idle / TICKS_PER_SECOND, stolen / TICKS_PER_SECOND);
    // A sandbox may show no times at all.
    return idle == 0 ? 1 : shareBetween(before, last);
  }

  /** Busy time is left out, since the kernel only samples it. */
  private double shareBetween(Times before, Times now) {
    double all = (now.elapsed - before.elapsed) * cores.cardinality();
    double idle = now.idle - before.idle;
    double stolen = now.stolen - before.stolen;
    double free = now.own - before.own + idle;
    double freeCores = cores.cardinality() * free / Math.max(all - stolen, all / 100);
    // A host steals only from a core that wants to run. An idle machine's few wishes say little.
    double granted = 1 - stolen / Math.max(all - idle, all / 4);
    return Math.clamp(freeCores / processors, 0, 1) * Math.clamp(granted, 0, 1);
  }

  static BitSet coresIn(List<String> status) {
    var cores = new BitSet();
    status.stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> RANGE.matcher(line).results())
        .forEach(range -> {
          String lastCore = range.group(range.group(2) == null ? 1 : 2);
          cores.set(Integer.parseInt(range.group(1)), Integer.parseInt(lastCore) + 1);
        });
    return cores;
  }

  private static void run(DoubleConsumer listener) {
    try {
      BitSet cores = coresIn(Files.readAllLines(STATUS));
      int processors = Math.min(Runtime.getRuntime().availableProcessors(), cores.cardinality());
      var meter = new CpuShare(cores, processors);
      meter.read();
      for (double told = 1; ; ) {
        Thread.sleep(PERIOD);
        double share = meter.read();
        if (Math.abs(share - told) >= CHANGE_MIN) {
          told = share;
          listener.accept(share);
        }
      }
    } catch (IOException | InterruptedException | NumberFormatException over) {
      log.debug("The share of the CPU is not measured any more", over);
    }
  }

  private double read() throws IOException {
    var lines = new ArrayList<String>();
    try (BufferedReader file = Files.newBufferedReader(TIMES)) {
      for (String line; (line = file.readLine()) != null && line.startsWith("cpu"); ) {
        lines.add(line);
      }
    }
    long ownNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    return onReading(lines, System.nanoTime() / 1e9, ownNanos / 1e9);
  }
}
