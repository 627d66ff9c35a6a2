package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class MemoryKeeperTest {
  @Test
  void aKilledProcessesSocketsCloseBeforeItsMemoryIsFreed() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Process node = startNode(listener.getLocalPort());
      try (Socket link = listener.accept()) {
        ProcessHandle keeper = node.children().findFirst().orElseThrow();
        try (var _ = new FileOutputStream(pipeOf(keeper).toFile())) {
          node.destroyForcibly().waitFor();

          assertThat(link.getInputStream().read()).isEqualTo(-1);
          assertThat(mappingsOf(keeper)).contains("libjvm");
        }
        while (!mappingsOf(keeper).isEmpty()) {
          Thread.sleep(10);
        }
      } finally {
        node.destroyForcibly();
      }
    }
  }

  private static Process startNode(int port) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Node.class.getName(),
            Integer.toString(port))
        .inheritIO()
        .start();
  }

  /** While the test holds this open too, the keeper cannot exit. */
  private static Path pipeOf(ProcessHandle keeper) throws IOException {
    for (int descriptor = 3; ; descriptor++) {
      Path path = Path.of("/proc/" + keeper.pid() + "/fd/" + descriptor);
      if (Files.readSymbolicLink(path).toString().startsWith("pipe:")) {
        return path;
      }
    }
  }

  private static String mappingsOf(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "maps"));
    } catch (IOException gone) {
      return "";
    }
  }

  /** Holds one connection open until it is killed. */
  static final class Node {
    private Node() {}

    public static void main(String[] args) throws IOException {
      MemoryKeeper.start();
      try (var link = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]))) {
        int _ = link.getInputStream().read();
      }
    }
  }
}
