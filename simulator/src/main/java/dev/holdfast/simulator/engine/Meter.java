package dev.holdfast.simulator.engine;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Adds up the processor time and the garbage of one kind of work on this thread. */
final class Meter {
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long nanos;
  private long allocatedBytes;

  void measure(Runnable work) {
    long allocatedBefore = THREAD.getCurrentThreadAllocatedBytes();
    // Reading the clock is a system call, so two readings in a row show what to take off for it.
    long first = THREAD.getCurrentThreadCpuTime();
    long before = THREAD.getCurrentThreadCpuTime();
    work.run();
    nanos += THREAD.getCurrentThreadCpuTime() - before - (before - first);
    allocatedBytes += THREAD.getCurrentThreadAllocatedBytes() - allocatedBefore;
  }

  long nanos() {
    return nanos;
  }

  long allocatedBytes() {
    return allocatedBytes;
  }
}
