package dev.holdfast.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class MemberTest {
  private static final String SLOW_TO_STOP =
      """
      #include <unistd.h>
      int main(void) {
        if (vfork() == 0) {
          write(1, "waiting\\n", 8);
          sleep(1);
          _exit(0);
        }
        return sleep(600);
      }
      """;

  private final List<Member> members = new ArrayList<>();

  @TempDir Path scratch;

  /** Another thread logs each exit, and must not do so while the folder is being deleted. */
  @AfterEach
  void awaitTheLogOfEachExit() {
    members.forEach(member -> assertThat(member.howItExited()).startsWith("status"));
  }

  @Test
  void itSaysWithWhichStatusItExited() throws IOException {
    Member member = started("exit 70");

    assertThat(member.howItExited()).isEqualTo("status 70");
    assertThat(scratch.resolve("cluster.log")).content().contains("n1", "status 70");
  }

  @Test
  void itNamesTheSignalThatEndedIt() throws IOException {
    Member member = started("exec /bin/sleep 600");

    member.terminate();

    assertThat(member.howItExited()).isEqualTo("status 143 (signal 15)");
  }

  /** A process that waits for the child of its vfork takes no signal but SIGKILL meanwhile. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aPauseReturnsOnlyOnceTheProcessHasStopped() throws IOException {
    assumeTrue(Shell.has("cc"));
    Path source = Files.writeString(scratch.resolve("slow.c"), SLOW_TO_STOP);
    Path program = scratch.resolve("slow");
    assertThat(Shell.succeeds("cc -o \"$1\" \"$2\"", program.toString(), source.toString()))
        .isTrue();
    Member member = started("echo $$; exec " + program);
    try {
      await().until(() -> Files.readString(member.log()).endsWith("waiting\n"));

      member.pause();

      String pid = Files.readAllLines(member.log()).getFirst();
      assertThat(Path.of("/proc", pid, "status")).content().contains("T (stopped)");
    } finally {
      member.kill();
    }
  }

  /** A process counts as running until its parent has reaped it, and this parent is stopped. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aKillIsDatedByItsSignalHoweverLateTheExitShows() throws Exception {
    Member parent = started("/bin/sleep 600 & echo $! $$; kill -s STOP $$; wait");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.readString(parent.log()).endsWith("\n"));
    String[] pids = Files.readString(parent.log()).strip().split(" ", -1);
    awaitState(pids[1], "T (stopped)");
    String description =
        """
        {"name": "n2", "data": "data", "run": "run", "command": [], "pid": %s}\
        """
            .formatted(pids[0]);
    var child = new Member(Json.parse(description), scratch.resolve("cluster"));
    long before = Time.now();

    var killing = CompletableFuture.runAsync(child::kill);
    awaitState(pids[0], "Z (zombie)");
    long dead = Time.now();
    parent.resume();
    killing.join();

    assertThat(child.silencedAt()).isBetween(before, dead);
  }

  private static void awaitState(String pid, String state) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.readString(Path.of("/proc", pid, "status")).contains(state));
  }

  private Member started(String script) throws IOException {
    String description =
        """
        {"name": "n1", "data": "data", "run": "run", "command": ["/bin/sh", "-c", "%s"]}\
        """
            .formatted(script);
    var member =
        new Member(Json.parse(description), Files.createDirectory(scratch.resolve("cluster")));
    member.start();
    members.add(member);
    return member;
  }
}
