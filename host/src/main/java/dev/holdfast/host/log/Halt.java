package dev.holdfast.host.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the process at once. A crash is a failure that the protocol survives; carrying on from a
 * state that nobody planned for is not.
 */
public final class Halt {
  /** {@code EX_SOFTWARE} of sysexits.h. */
  public static final int EXIT_STATUS = 70;

  private static final Logger log = LoggerFactory.getLogger(Halt.class);
  private static final ThreadLocal<@Nullable Consumer<Throwable>> CONFINED =
      new InheritableThreadLocal<>();

  private static volatile boolean hasBegun;

  private Halt() {}

  /** Returns whether the process is being stopped from here. */
  public static boolean hasBegun() {
    return hasBegun;
  }

  /** Never returns. It skips the shutdown hooks, since a hand-over needs a node that works. */
  public static void because(String reason, Throwable cause) {
    Consumer<Throwable> instead = CONFINED.get();
    if (instead != null && !(cause instanceof VirtualMachineError)) {
      instead.accept(cause);
      throw new IllegalStateException("a throw-away node has stopped: " + reason, cause);
    }
    hasBegun = true;
    try {
      log.error("Stopping this node: {}", reason, cause);
      Logs.finish();
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /**
   * Declares that the calling thread, and all that descend from it, run only throw-away nodes.
   * Their failures go to {@code instead}, and the process goes on.
   */
  public static void confine(Consumer<Throwable> instead) {
    CONFINED.set(instead);
  }
}
