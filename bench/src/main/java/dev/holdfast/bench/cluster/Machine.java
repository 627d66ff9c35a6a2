package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What Linux says about this machine. On other systems the figures are missing. */
public final class Machine {
  private static final Pattern MODEL = Pattern.compile("^model name\\s*: (.+)$", Pattern.MULTILINE);
  private static final Pattern STEAL = Pattern.compile("^cpu +(?:\\d+ ){7}(\\d+)");
  private static final Pattern CORES =
      Pattern.compile("^Cpus_allowed_list:\\s*(\\S+)", Pattern.MULTILINE);
  static final double TICKS_PER_SECOND = 100;

  private Machine() {}

  public static String processor() {
    return find(MODEL, "/proc/cpuinfo").orElse(System.getProperty("os.arch"));
  }

  /** The core-seconds that the host has withheld from this machine since it started, or NaN. */
  static double stealSeconds() {
    return find(STEAL, "/proc/stat")
        .map(ticks -> Long.parseLong(ticks) / TICKS_PER_SECOND)
        .orElse(Double.NaN);
  }

  /** The numbers of the cores that this process may use. */
  static List<Integer> cores() {
    return find(CORES, "/proc/self/status").stream()
        .flatMap(list -> Arrays.stream(list.split(",")))
        .map(range -> range.split("-"))
        .flatMap(ends ->
            IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                .boxed())
        .toList();
  }

  private static Optional<String> find(Pattern pattern, String file) {
    try {
      return pattern
          .matcher(Files.readString(Path.of(file)))
          .results()
          .findFirst()
          .map(match -> match.group(1));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
