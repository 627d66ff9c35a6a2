package dev.holdfast.server.loop;

import ch.qos.logback.classic.LoggerContext;
import org.slf4j.LoggerFactory;

/** Messages for the operator are written by a thread of their own, so that no loop waits for it. */
public final class Logs {
  private Logs() {}

  /** Gives that thread a moment to finish, as the process ends. Later messages are dropped. */
  public static synchronized void finish() {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logback) {
      logback.stop();
    }
  }
}
