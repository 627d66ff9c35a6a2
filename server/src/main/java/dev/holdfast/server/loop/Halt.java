package dev.holdfast.server.loop;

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

  private Halt() {}

  /** Never returns. It skips the shutdown hooks, since a hand-over needs a node that works. */
  public static void because(String reason, Throwable cause) {
    try {
      log.error("Stopping this node: {}", reason, cause);
      Logs.finish();
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }
}
