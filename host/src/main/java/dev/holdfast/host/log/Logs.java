package dev.holdfast.host.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import org.slf4j.LoggerFactory;

/** Messages for the operator are written by a thread of their own, so that no loop waits for it. */
public final class Logs {
  private Logs() {}

  /** Writes JSON from now on, unless the operator has replaced the whole configuration. */
  public static void writeJson(String node) {
    if (logger(Logger.ROOT_LOGGER_NAME).getAppender("queued") instanceof AsyncAppender queue
        && queue.getAppender("stderr") instanceof OutputStreamAppender<ILoggingEvent> output) {
      var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
      encoder.setLayout(new JsonLines(node));
      encoder.setCharset(UTF_8);
      output.setEncoder(encoder);
    }
  }

  /** Sets how much Holdfast itself says. */
  public static void setLevel(String level) {
    logger("dev.holdfast").setLevel(Level.toLevel(level));
  }

  private static Logger logger(String name) {
    return (Logger) LoggerFactory.getLogger(name);
  }

  /** Gives that thread a moment to finish, as the process ends. Later messages are dropped. */
  public static synchronized void finish() {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logback) {
      logback.stop();
    }
  }
}
