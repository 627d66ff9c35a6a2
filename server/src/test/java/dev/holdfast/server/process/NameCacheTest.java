package dev.holdfast.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK reads its resolver's settings once, so the look-ups run in a process of their own. */
class NameCacheTest {
  private static final Duration LONGER_THAN_THE_CACHE = Duration.ofMillis(1100);

  @Test
  void aNameIsFollowedAsItAppearsMovesAndFails(@TempDir Path folder) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                NameCacheTest.class.getName())
            .start();

    assertThat(child.inputReader(UTF_8).readAllLines())
        .containsExactly("unknown", "127.0.1.1", "127.0.1.2", "127.0.1.2");
  }

  static void main() throws Exception {
    NameCache.shorten();
    for (String hosts : List.of("", "127.0.1.1 peer", "127.0.1.2 peer", "")) {
      Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), hosts);
      Thread.sleep(LONGER_THAN_THE_CACHE);
      try {
        System.out.println(InetAddress.getByName("peer").getHostAddress());
      } catch (UnknownHostException _) {
        System.out.println("unknown");
      }
    }
  }
}
