package dev.holdfast.cli.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.cli.Commands;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatabaseUrlTest {
  @ParameterizedTest
  @CsvSource({
    "box --to jdbc:postgresql://127.0.0.1:1?user=shop&password=tiger, names no database",
    "box --to jdbc:postgresql://127.0.0.1:1/shop/?password=tiger, a slash too many",
    "box --to jdbc:postgresql://shop:tiger@127.0.0.1/shop, a user before its host",
    "box --to jdbc:postgresql://shop:tiger@127.0.0.1:1/shop, a user before its host",
    "box --to jdbc:postgresql://127.0.0.1:x/shop?password=tiger, a bad port",
    "box --to jdbc:postgresql://127.0.0.1:1/shop?password=tiger%, no escape",
    "box --to jdbc:postgresql://127.0.0.1:1/shop&password=tiger, a ? before its first",
    "box --to jdbc:postgresql://127.0.0.1:1/shop?user=shop;password=tiger, an & before each other",
    "box --to postgres://shop:tiger@127.0.0.1:1/shop, does not begin with jdbc:",
    "box jdbc:postgresql://127.0.0.1:1/shop?password=tiger, belongs to no option",
    "jdbc:postgresql://127.0.0.1:1/shop?password=tiger, TYPE must be"
  })
  void aSlipIsNamedAndThePasswordIsNot(String words, String cause, @TempDir Path place) {
    var said = new StringWriter();
    var log =
        new Handler() {
          @Override
          public void publish(LogRecord line) {
            said.append(new SimpleFormatter().format(line));
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        };
    Logger.getLogger("").addHandler(log);
    try {
      String[] command = ("changes --backup " + place + " " + words).split(" ");
      assertThat(Commands.commandLine().setErr(new PrintWriter(said, true)).execute(command))
          .isEqualTo(2);
    } finally {
      Logger.getLogger("").removeHandler(log);
    }
    assertThat(said.toString()).contains(cause).doesNotContain("tiger");
  }
}
