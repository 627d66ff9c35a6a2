package dev.holdfast.server.process;

import dev.holdfast.replication.port.CpuGauge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads from Linux how long the calling thread has run, and how long it has waited for a core. On
 * other systems it reads zeros, and a starved node is then found only by its late heartbeats.
 */
public final class SchedulerStats implements CpuGauge {
  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");
  private static final Usage UNKNOWN = new Usage(0, 0);

  private Usage total = UNKNOWN;

  @Override
  public Usage read() {
    Usage before = total;
    total = readTotal();
    if (before.equals(UNKNOWN) || total.equals(UNKNOWN)) {
      return UNKNOWN;
    }
    return new Usage(total.runNanos() - before.runNanos(), total.waitNanos() - before.waitNanos());
  }

  private static Usage readTotal() {
    try {
      String[] fields = Files.readString(SCHEDSTAT).split(" ", -1);
      return new Usage(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException notLinuxOrOutOfFiles) {
      return UNKNOWN;
    }
  }
}
