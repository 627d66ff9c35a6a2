package dev.holdfast.server.process;

import dev.holdfast.server.metrics.Waits;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this virtual machine is <em>starved</em>: its host withholds a quarter of its CPU
 * time, and its objects' outputs wait long meanwhile. Such a node never stalls for long enough to
 * be replaced, but has a fraction of the capacity that it registered. Only Linux tells. See
 * journal/leaving-a-swamped-host.md.
 */
public final class StealWatch {
  private static final Logger log = LoggerFactory.getLogger(StealWatch.class);
  private static final Path TIMES = Path.of("/proc/stat");
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A handover costs more than a bad second or two do. */
  private static final int BAD_READINGS_MIN = 2;

  /** The bound of the first bucket beyond 25 ms. Hosts that lose cores and cope stay below it. */
  private static final double LONG_WAIT_MILLIS = 50;

  private Times last = new Times(0, 0, 0);
  private int badReadings;

  private record Times(long ran, long idle, long stolen) {
    static Times of(String line) {
      long[] ticks =
          NUMBER.matcher(line).results().mapToLong(it -> Long.parseLong(it.group())).toArray();
      return ticks.length < 8
          ? new Times(0, 0, 0)
          : new Times(
              ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[3] + ticks[4], ticks[7]);
    }
  }

  StealWatch() {}

  /**
   * Tells {@code listener} of each change, on a thread of its own, until the result is closed.
   *
   * @param gateWaits gives all that the node has counted so far
   */
  public static AutoCloseable start(Supplier<Waits> gateWaits, Consumer<Boolean> listener) {
    Thread thread =
        Thread.ofPlatform().name("steal").daemon().start(() -> run(gateWaits, listener));
    return thread::interrupt;
  }

  /**
   * Takes the line that sums up all cores, and the median wait since the last or else 0, and
   * returns whether the machine is starved now.
   */
  boolean onReading(String line, double waitMillis) {
    Times now = Times.of(line);
    long ran = now.ran - last.ran;
    long stolen = now.stolen - last.stolen;
    long idle = now.idle - last.idle;
    long all = ran + stolen + idle;
    // Any full machine may lose a sixth. Long waits alone may be due to a follower.
    // A node that only follows has no waits, and must then lose more than it gets.
    boolean suffers = waitMillis == 0 ? stolen > ran : waitMillis >= LONG_WAIT_MILLIS;
    boolean looksStarved = 4 * stolen > all && suffers;
    last = now;
    badReadings = looksStarved ? Math.min(badReadings + 1, BAD_READINGS_MIN) : 0;
    return badReadings == BAD_READINGS_MIN;
  }

  private static void run(Supplier<Waits> gateWaits, Consumer<Boolean> listener) {
    try {
      var watch = new StealWatch();
      boolean isStarved = false;
      Waits counted = Waits.NONE;
      while (true) {
        Waits before = counted;
        counted = gateWaits.get();
        if (watch.onReading(firstLine(), counted.minus(before).millisUnder(0.5)) != isStarved) {
          isStarved = !isStarved;
          log.warn(
              "The host {} the CPU that this machine needs",
              isStarved ? "withholds" : "again grants");
          listener.accept(isStarved);
        }
        Thread.sleep(PERIOD);
      }
    } catch (IOException | InterruptedException | NumberFormatException over) {
      log.debug("Stolen time is not watched any more", over);
    }
  }

  private static String firstLine() throws IOException {
    try (BufferedReader lines = Files.newBufferedReader(TIMES)) {
      return Objects.requireNonNullElse(lines.readLine(), "");
    }
  }
}
