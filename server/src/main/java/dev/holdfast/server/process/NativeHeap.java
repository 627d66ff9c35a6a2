package dev.holdfast.server.process;

import dev.holdfast.host.thread.Errands;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The C library's heap, which keeps what the compiler and RocksDB have freed. */
public final class NativeHeap {
  private static final Logger log = LoggerFactory.getLogger(NativeHeap.class);

  private static final long GROWTH_BYTES_MIN = 64 << 20;

  /** A busy node grows for minutes as its caches fill, and each trim holds its requests up. */
  private static final int BUSY_GROWTH_PARTS_OF_HEAP = 8;

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Path STATUS = Path.of("/proc/self/status");

  private final long busyGrowthBytesMax;
  private long leastBytes = residentBytes();

  NativeHeap(long javaHeapBytes) throws IOException {
    busyGrowthBytesMax = Math.max(GROWTH_BYTES_MIN, javaHeapBytes / BUSY_GROWTH_PARTS_OF_HEAP);
  }

  /**
   * Trims once the process has grown by 64 MB, so that what is free cannot pile up. While it uses
   * over half a core, it may grow by an eighth of its Java heap first. The launcher's limit on
   * glibc's arenas makes a trim rare, but a node may be started without it.
   */
  public static void keepTrim() {
    Errands.start(
        "native-heap",
        () -> {
          try {
            var heap = new NativeHeap(Runtime.getRuntime().maxMemory());
            while (true) {
              Duration before = cpuTime();
              Thread.sleep(BETWEEN_LOOKS);
              heap.trimIfGrown(cpuTime().minus(before).compareTo(BETWEEN_LOOKS.dividedBy(2)) > 0);
            }
          } catch (IOException | InterruptedException notLinux) {
            log.debug("Cannot watch the native heap", notLinux);
          }
        });
  }

  void trimIfGrown(boolean isBusy) throws IOException {
    long bytes = residentBytes();
    leastBytes = Math.min(leastBytes, bytes);
    if (bytes - leastBytes > (isBusy ? busyGrowthBytesMax : GROWTH_BYTES_MIN)) {
      trim();
      leastBytes = residentBytes();
    }
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** ZGC maps the Java heap as shared memory, so that is not counted. */
  static long residentBytes() throws IOException {
    for (String line : Files.readAllLines(STATUS)) {
      if (line.startsWith("RssAnon:")) {
        return Long.parseLong(line.replaceAll("\\D", "")) << 10;
      }
    }
    throw new IOException(STATUS + " has no RssAnon");
  }

  /**
   * Gives that back to the system. It can hold up threads that allocate for tens of milliseconds.
   */
  public static void trim() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object result =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(commands, "systemTrimNativeHeap", null, null);
      log.debug("{}", result);
    } catch (JMException unsupported) {
      log.debug("Cannot trim the native heap", unsupported);
    }
  }
}
