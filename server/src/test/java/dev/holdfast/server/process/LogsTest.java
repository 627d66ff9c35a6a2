package dev.holdfast.server.process;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogsTest {
  @Test
  void anOutputThatNobodyReadsHoldsUpNeitherThoseWhoLogNorTheEnd() throws Exception {
    var shipped = new LoggerContext();
    shipped.setMDCAdapter(new LogbackMDCAdapter());
    var configurator = new JoranConfigurator();
    configurator.setContext(shipped);
    configurator.doConfigure(Logs.class.getResource("/logback.xml"));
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
}
