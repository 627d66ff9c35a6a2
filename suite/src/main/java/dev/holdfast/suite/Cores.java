package dev.holdfast.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lends each job cores of its own. A node sizes its pools by the cores that it sees, and a cluster
 * that shared them with a busy neighbour would have takeovers that its test did not cause.
 */
final class Cores {
  /** A cluster of three nodes takes about 5 GB, so a machine with little memory runs fewer jobs. */
  private static final long BYTES_PER_CORE = 3L << 30;

  private static final int ALWAYS_USABLE = 2;

  private final TreeSet<Integer> free;
  private final int count;
  private final boolean canPin;

  Cores(List<Integer> numbers, boolean canPin) {
    free = new TreeSet<>(numbers);
    count = free.size();
    this.canPin = canPin;
  }

  static Cores ofThisMachine() throws IOException {
    int visible = Runtime.getRuntime().availableProcessors();
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long usable = Math.min(visible, Math.max(ALWAYS_USABLE, bytes / BYTES_PER_CORE));
    Path status = Path.of("/proc/self/status");
    Matcher allowed =
        Pattern.compile("Cpus_allowed_list:\\s*(\\S+)")
            .matcher(Files.exists(status) ? Files.readString(status) : "");
    boolean canPin = allowed.find() && hasTaskset();
    IntStream numbers = canPin ? parse(allowed.group(1)) : IntStream.range(0, visible);
    return new Cores(numbers.limit(usable).boxed().toList(), canPin);
  }

  /** Reads a list such as {@code 0-3,8}. */
  static IntStream parse(String list) {
    return Stream.of(list.split(","))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMapToInt(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()));
  }

  int count() {
    return count;
  }

  /** Waits for so many cores, or for all of them if there are fewer. */
  synchronized List<Integer> take(int wanted) throws InterruptedException {
    while (free.size() < Math.min(wanted, count)) {
      wait();
    }
    List<Integer> taken = free.stream().limit(wanted).toList();
    taken.forEach(free::remove);
    return taken;
  }

  synchronized void giveBack(List<Integer> taken) {
    free.addAll(taken);
    notifyAll();
  }

  /** Returns the command, confined to the given cores where the system can do that. */
  List<String> pin(List<Integer> taken, List<String> command) {
    var pinned = new ArrayList<>(command);
    if (canPin) {
      String list = String.join(",", taken.stream().map(String::valueOf).toList());
      pinned.addAll(0, List.of("taskset", "-c", list));
    }
    return pinned;
  }

  private static boolean hasTaskset() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "taskset")));
  }
}
