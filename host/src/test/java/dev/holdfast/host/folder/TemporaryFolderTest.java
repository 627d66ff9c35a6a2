package dev.holdfast.host.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class TemporaryFolderTest {
  @TempDir Path temporary;

  /** Makes a copy, says where, and waits for the end of its input. */
  static final class Command {
    public static void main(String[] arguments) throws IOException {
      try (var folder = TemporaryFolder.forCommand()) {
        System.out.println(Files.write(folder.path().resolve("copy"), new byte[1]));
        System.in.readAllBytes();
      }
    }
  }

  @Test
  void aCommandThatIsStoppedTakesItsCopyAlong() throws Exception {
    Process command = start();
    assertThat(copyOf(command)).exists();

    command.toHandle().destroy();
    command.waitFor();

    assertThat(temporary).isEmptyDirectory();
  }

  @Test
  void theNextCommandDeletesAKilledOnesCopyButNoRunningOnes() throws Exception {
    Process running = start();
    Path kept = copyOf(running);
    Process killed = start();
    Path left = copyOf(killed);
    killed.toHandle().destroyForcibly();
    killed.waitFor();
    assertThat(left).exists();

    Process next = start();
    next.getOutputStream().close();
    assertThat(next.waitFor()).isZero();

    assertThat(left).doesNotExist();
    assertThat(kept).exists();
    running.getOutputStream().close();
    running.waitFor();
    assertThat(temporary).isEmptyDirectory();
  }

  private Process start() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + temporary,
            "-cp",
            System.getProperty("java.class.path"),
            Command.class.getName())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private static Path copyOf(Process command) throws IOException {
    return Path.of(command.inputReader().readLine());
  }
}
