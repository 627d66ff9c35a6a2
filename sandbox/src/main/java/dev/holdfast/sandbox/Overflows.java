package dev.holdfast.sandbox;

import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a thread may have overflowed its stack since some moment. The JVM counts each
 * overflow before it unwinds a frame, and so before any lock is released. The count names no
 * thread.
 */
final class Overflows {
  /** The line is left out while the count is zero. */
  private static final Pattern COUNT = Pattern.compile("\nStackOverflowErrors=([0-9]+)");

  private static final AtomicLong LAST_COUNT = new AtomicLong();

  private final long threadId = Thread.currentThread().threadId();

  /** It may be out of date, which only leads to a false alarm. */
  private final long countBefore = LAST_COUNT.get();

  /** How far the thread had got before the last count that found nothing. */
  private volatile @Nullable Progress cleared;

  private record Progress(long cpuNanos, long allocatedBytes) {}

  private Overflows() {}

  /** Watches the calling thread, at next to no cost until somebody asks. */
  static Overflows fromNowOn() {
    return new Overflows();
  }

  /** Reads the JVM's count, which takes a millisecond or two. */
  static long count() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object report =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "vmInfo", null, null);
      Matcher line = COUNT.matcher(report.toString());
      return LAST_COUNT.accumulateAndGet(
          line.find() ? Long.parseLong(line.group(1)) : 0, Math::max);
    } catch (JMException e) {
      throw new IllegalStateException("an authenticator needs a HotSpot JVM, such as OpenJDK's", e);
    }
  }

  /** For any thread. It counts only if the watched thread has run since the last time. */
  boolean mayHaveHappened() {
    var progress =
        new Progress(
            CheckedThread.METER.getThreadCpuTime(threadId),
            CheckedThread.METER.getThreadAllocatedBytes(threadId));
    if (progress.cpuNanos > 0 && progress.equals(cleared)) {
      return false;
    }
    if (count() != countBefore) {
      return true;
    }
    cleared = progress;
    return false;
  }
}
