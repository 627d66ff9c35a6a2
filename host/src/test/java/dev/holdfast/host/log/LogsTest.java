package dev.holdfast.host.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.joran.spi.JoranException;
import ch.qos.logback.core.read.ListAppender;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogsTest {
  @Test
  void anOutputThatNobodyReadsHoldsUpNeitherThoseWhoLogNorTheEnd() throws Exception {
    LoggerContext shipped = shipped();
    shipped.resetTurboFilterList(); // Or too few of the messages would reach the queue to fill it.
    var drained = new CompletableFuture<Void>();
    var fullPipe =
        new OutputStream() {
          @Override
          public void write(int next) {
            drained.join();
          }
        };

    PrintStream real = System.err;
    System.setErr(new PrintStream(fullPipe));
    try {
      assertTimeoutPreemptively(
          Duration.ofSeconds(20),
          () -> {
            for (int i = 0; i < 100_000; i++) {
              shipped.getLogger(Logs.class).warn("Nobody reads this");
            }
            shipped.stop();
          });
    } finally {
      drained.complete(null);
      System.setErr(real);
    }
  }

  @Test
  void aWarningThatIsRepeatedWithoutEndNeitherFillsTheLogNorHidesOthers() throws Exception {
    LoggerContext shipped = shipped();
    var written = new ListAppender<ILoggingEvent>();
    written.start();
    Logger log = shipped.getLogger(Logs.class);
    log.setAdditive(false);
    log.addAppender(written);

    for (int i = 0; i < 5000; i++) {
      log.error("Failed on {} {}", "GET", i, new NumberFormatException());
      log.warn("Closed {}", i);
    }
    log.warn("Something else");
    shipped.stop();

    assertThat(written.list.size()).isLessThan(100);
    assertThat(written.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .contains("Failed on GET 0", "Closed 0", "Something else")
        .contains("For up to a minute, no more messages like this are logged: Closed {}");
  }

  @Test
  void aMessageCanNeitherForgeALineNorSteerATerminal() throws Exception {
    LoggerContext shipped = shipped();
    var written = new ByteArrayOutputStream();
    PrintStream real = System.err;
    System.setErr(new PrintStream(written, true, UTF_8));
    try {
      shipped.getLogger(Logs.class).warn("Parked {}", "a\nERROR \u001b[31m");
      shipped.stop();
    } finally {
      System.setErr(real);
    }

    assertThat(written.toString(UTF_8)).contains("Parked a ERROR  [31m");
  }

  /** An overflow inside {@code ReentrantLock.lock} leaves the lock held for good. */
  @Test
  void aThreadWhoseStackOverflowsAsItLogsHoldsUpNoOther() throws Exception {
    LoggerContext shipped = shipped();
    Logger log = shipped.getLogger(Logs.class);
    log.setLevel(Level.INFO);
    PrintStream real = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try {
      log.info("A class whose initializer overflowed could not be used by any later test");
      for (int round = 0; round < 10; round++) {
        Thread thread =
            Thread.ofPlatform().daemon().stackSize(256 << 10).start(() -> logAtEveryDepth(log));
        assertThat(thread.join(Duration.ofSeconds(20))).as("round %d has ended", round).isTrue();
      }
      shipped.stop();
    } finally {
      System.setErr(real);
    }
  }

  /** Fills the stack, and then tries to log with one more frame free, until that returns. */
  @SuppressWarnings("InfiniteRecursion") // It is meant to overflow the stack.
  private static void logAtEveryDepth(Logger log) {
    try {
      logAtEveryDepth(log);
    } catch (StackOverflowError _) {
      log.info("It has gone too deep");
    }
  }

  private static LoggerContext shipped() throws JoranException {
    var shipped = new LoggerContext();
    shipped.setMDCAdapter(new LogbackMDCAdapter());
    var configurator = new JoranConfigurator();
    configurator.setContext(shipped);
    configurator.doConfigure(Logs.class.getResource("/logback.xml"));
    return shipped;
  }
}
