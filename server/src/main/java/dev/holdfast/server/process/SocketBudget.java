package dev.holdfast.server.process;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the sockets whose number is decided outside the node: clients' and outside calls'. They
 * share one count, because a node that cannot open a file must stop. Any thread may use it.
 */
public final class SocketBudget {
  /** For the log, the store, links, operators, and the few calls that go ahead regardless. */
  private static final int DESCRIPTORS_RESERVED = 2000;

  private static final int SOCKETS_MAX = 200_000;

  private final int max;
  private final AtomicInteger taken = new AtomicInteger();

  public SocketBudget(int max) {
    this.max = max;
  }

  /** All the descriptors that this process can spare. */
  public static SocketBudget ofThisProcess() {
    long allowed = descriptorsAllowed();
    return new SocketBudget(Math.clamp(allowed - reserved(allowed), 1, SOCKETS_MAX));
  }

  /**
   * A descriptor's number that the counted sockets do not reach, since each gets the lowest that is
   * free. Half of the reserve lies above it.
   */
  public static int descriptorAboveAll() {
    return ofThisProcess().max + reserved(descriptorsAllowed()) / 2;
  }

  public int max() {
    return max;
  }

  public boolean isSpent() {
    return taken.get() >= max;
  }

  /** Counts one more socket, and returns how many too many there now are: 0 or less if none. */
  public int take() {
    return taken.incrementAndGet() - max;
  }

  public void giveBack() {
    taken.decrementAndGet();
  }

  private static long descriptorsAllowed() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  private static int reserved(long allowed) {
    return (int) Math.min(allowed / 2, DESCRIPTORS_RESERVED);
  }
}
