package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The CPU time that each thread of a local process has used so far, by the thread's id. */
record ThreadTimes(Map<String, Time> byId) {
  static final ThreadTimes NONE = new ThreadTimes(Map.of());

  /** The name, and then the ticks in user and in kernel mode. See proc_pid_stat(5). */
  private static final Pattern STAT = Pattern.compile("\\((.*)\\) (?:\\S+ ){11}(\\d+) (\\d+) ");

  private static final Pattern SERIAL = Pattern.compile("[-#\\d]+$");

  /** A thread's name, of which Linux keeps 15 characters, and its time. */
  record Time(String name, double seconds) {
    /** The name without its serial number, so that the threads of a pool are of one kind. */
    String kind() {
      return SERIAL.matcher(name).replaceFirst("");
    }
  }

  /** There are no threads for a process that has gone, or on a system other than Linux. */
  static ThreadTimes of(long pid) {
    var byId = new HashMap<String, Time>();
    var threads = Path.of("/proc", Long.toString(pid), "task").toFile().listFiles();
    if (threads == null) return NONE;
    for (var thread : threads) {
      try {
        byId.put(thread.getName(), parse(Files.readString(thread.toPath().resolve("stat"))));
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    return new ThreadTimes(byId);
  }

  static Time parse(String stat) throws IOException {
    var fields = STAT.matcher(stat);
    if (!fields.find()) throw new IOException("not a thread's stat: " + stat);
    long ticks = Long.parseLong(fields.group(2)) + Long.parseLong(fields.group(3));
    return new Time(fields.group(1), ticks / Machine.TICKS_PER_SECOND);
  }

  /** The threads that have run since then, each with the time that it has added. */
  List<Time> since(ThreadTimes earlier) {
    return byId.entrySet().stream()
        .map(now -> {
          var before = earlier.byId.get(now.getKey());
          double seconds = now.getValue().seconds() - (before == null ? 0 : before.seconds());
          return new Time(now.getValue().name(), seconds);
        })
        .filter(time -> time.seconds() > 0)
        .toList();
  }
}
