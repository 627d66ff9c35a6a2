package dev.holdfast.server.process;

import dev.holdfast.host.thread.Kernel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to keep the memory that this process has filled in huge pages. In a virtual machine,
 * finding a small page costs about as much as the cache miss itself. The JVM's own flag does
 * nothing for ZGC's heap, which is shared memory. See journal/huge-pages.md.
 *
 * <p>This is also the heap's first touch, which can cost more than a request. The JVM's flag for
 * that would keep a restarted node away from its shards for ten seconds, and fill small pages.
 */
public final class HugePages {
  static final long BYTES = 2 << 20;

  private static final Logger log = LoggerFactory.getLogger(HugePages.class);
  private static final Path MAPPINGS = Path.of("/proc/self/smaps");
  private static final Path POLICY = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  /** Writable, and either nameless or ZGC's heap. */
  private static final Pattern OWN_MEMORY =
      Pattern.compile(
          "(\\p{XDigit}+)-(\\p{XDigit}+) rw.. \\S+ \\S+ \\d+ *(?:(/memfd:java_heap.*)|\\[heap])?");

  private HugePages() {}

  /** Addresses, from {@code start} up to {@code end}. */
  record Range(long start, long end, boolean isHeap) {}

  /**
   * Takes a second or two for each gigabyte that is still in small pages. A thread that touches a
   * page just while it is copied waits for that page. Where the host says {@code never}, or the
   * kernel is older than 6.1 or has no huge page free, small pages are mapped instead.
   */
  public static synchronized void request() {
    try {
      boolean isWelcome = Files.exists(POLICY) && !Files.readString(POLICY).contains("[never]");
      long pages = 0;
      for (Range range : filled(Files.readAllLines(MAPPINGS))) {
        for (long page = range.start(); page < range.end(); page += BYTES) {
          if (isWelcome && Kernel.collapse(page, BYTES)) {
            pages++;
          } else if (range.isHeap()) {
            Kernel.populate(page, BYTES);
          }
        }
      }
      log.debug("{} MiB are in huge pages", (pages * BYTES) >> 20);
    } catch (IOException notLinux) {
      log.debug("Cannot list this process's memory", notLinux);
    }
  }

  /**
   * Leaves out mappings with many holes, since a huge page would fill those with real memory. The
   * heap has its memory already, touched or not.
   */
  static List<Range> filled(List<String> mappings) {
    var ranges = new ArrayList<Range>();
    Range mapping = null;
    for (String line : mappings) {
      Matcher heading = OWN_MEMORY.matcher(line);
      if (heading.matches()) {
        mapping =
            new Range(
                Long.parseLong(heading.group(1), 16),
                Long.parseLong(heading.group(2), 16),
                heading.group(3) != null);
      } else if (mapping != null && line.startsWith("Rss:")) {
        long residentBytes = Long.parseLong(line.replaceAll("\\D", "")) << 10;
        var whole =
            new Range(
                mapping.start() + BYTES - 1 & -BYTES, mapping.end() & -BYTES, mapping.isHeap());
        boolean isFull = residentBytes >= (mapping.end() - mapping.start()) / 8 * 7;
        if (whole.start() < whole.end() && (isFull || whole.isHeap())) {
          ranges.add(whole);
        }
        mapping = null;
      }
    }
    return ranges;
  }
}
