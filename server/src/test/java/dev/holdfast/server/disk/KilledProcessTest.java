package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.host.folder.FolderRefusedException;
import dev.holdfast.host.folder.RunFolders;
import dev.holdfast.replication.port.MarkFile.Mark;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class KilledProcessTest {
  @TempDir Path data;
  @TempDir Path temporary;

  @Test
  void aKillLosesNothingThatWasSyncedAndLeavesAMarkThatTheLogMeets() throws Exception {
    for (int number = 1; number <= 4; number++) {
      Process process = start(number);
      long saved = awaitSaves(process, 133 * number);
      process.destroyForcibly().waitFor();

      Mark mark =
          MappedMarkFile.open(RunFolders.of(data), Run.CLUSTER, Run.DISK).read().orElseThrow();
      try (var run = new Run(data, 100)) {
        assertThat(Scribe.verify(run)).isGreaterThanOrEqualTo(saved);
        assertThat(run.found.damaged()).isFalse();
        assertThat(mark.run()).isEqualTo(number).isEqualTo(run.found.checkpoint().run());
        assertThat(run.found.logEnd()).isGreaterThanOrEqualTo(mark.syncedEnd());
      }
    }
    assertThat(temporary).as("copies of the native library").isEmptyDirectory();
  }

  @Test
  void aSecondProcessIsRefused() throws Exception {
    Process process = start(1);
    try {
      awaitSaves(process, 1);

      assertThatThrownBy(() -> Run.inspect(data))
          .isInstanceOf(FolderRefusedException.class)
          .hasMessageContaining("in use by another process");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private Process start(int number) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + temporary,
            "-cp",
            System.getProperty("java.class.path"),
            Scribe.class.getName(),
            data.toString(),
            RunFolders.of(data).toString(),
            Integer.toString(number))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static long awaitSaves(Process process, int count) {
    BufferedReader out = process.inputReader();
    return out.lines()
        .filter(line -> line.startsWith("saved "))
        .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
        .skip(count - 1)
        .findFirst()
        .orElseThrow();
  }
}
