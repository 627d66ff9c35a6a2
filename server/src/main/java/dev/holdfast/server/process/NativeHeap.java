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

  private static final long GROWTH_BYTES_MAX = 64 << 20;
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Path STATUS = Path.of("/proc/self/status");

  private long leastBytes = residentBytes();

  NativeHeap() throws IOException {}

  /**
   * Trims whenever the process has grown by 64 MB, so that what is free cannot pile up. The
   * launcher's limit on glibc's arenas makes that rare, but a node may be started without it.
   */
  public static void keepTrim() {
    Errands.start(
        "native-heap",
        () -> {
          try {
            var heap = new NativeHeap();
            while (true) {
              Thread.sleep(BETWEEN_LOOKS);
              heap.trimIfGrown();
            }
          } catch (IOException | InterruptedException notLinux) {
            log.debug("Cannot watch the native heap", notLinux);
          }
        });
  }

  void trimIfGrown() throws IOException {
    long bytes = residentBytes();
    leastBytes = Math.min(leastBytes, bytes);
    if (bytes - leastBytes > GROWTH_BYTES_MAX) {
      trim();
      leastBytes = residentBytes();
    }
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
