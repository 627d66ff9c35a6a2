package dev.holdfast.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.coordinator.ensemble.Ensemble;
import dev.holdfast.coordinator.ensemble.EnsembleMember;
import dev.holdfast.coordinator.ensemble.MemberConfig;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.port.MarkFile.Mark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each run is a process, on a small tmpfs of its own. It is skipped where none may be mounted. */
@Timeout(300)
class FullRunFolderTest {
  private static final String MOUNT = "mount -t tmpfs -o size=256k,mode=700 tmpfs \"$1\"";

  /** A run prints the run of the mark that it finds, and then makes the marks that it is given. */
  private static final String WORDS =
      """
      folder=$1 java=$2 classes=$3 main=$4
      run() { "$java" -XX:TieredStopAtLevel=1 -cp "$classes" "$main" "$folder" "$@"; }
      fill() { cat /dev/zero >>"$folder/filler" 2>/dev/null || true; }
      """;

  @TempDir Path folder;
  @TempDir Path data;

  @Test
  void aRunThatEndsBeforeItsFirstMarkLeavesTheOldOne() throws Exception {
    assertThat(marksFoundIn("run 1; fill; run; run")).containsExactly(0, 1, 1);
  }

  @Test
  void aRunMakesItsMarkInTheRoomOfTheOldOne() throws Exception {
    assertThat(marksFoundIn("run 1; fill; run 2; fill; run 3; run")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aRunThatGetsNoRoomLeavesNoMarkThatCouldVouchForIt() throws Exception {
    // The link keeps the old mark's room taken, as a paused run does.
    String story = "run 1; ln \"$folder\"/*.mark \"$folder/held\"; fill; run 2; run 3";

    assertThat(marksFoundIn(story + "; rm \"$folder/filler\"; run 4; run"))
        .containsExactly(0, 1, 0, 0, 4);
  }

  @Test
  void aNewMemberOfTheCoordinatorServesWithoutAMark() throws Exception {
    String run = "run '%s' %d".formatted(data, FreePorts.run(Ensemble.PORTS_PER_MEMBER));
    String story = "main='%s'; fill; %s; %s".formatted(Member.class.getName(), run, run);

    assertThat(marksFoundIn(story)).isEmpty();
  }

  /** One run of a lone member, which fails unless it comes to serve. */
  static final class Member {
    private Member() {}

    public static void main(String[] args) throws Exception {
      var ensemble = Ensemble.onLoopback(1, Integer.parseInt(args[2]));
      var member =
          new EnsembleMember(
              new MemberConfig(
                  ensemble, 1, Path.of(args[1]), Path.of(args[0]), Set.of(), Security.OFF));
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            await().forever().until(member::isServing);
            Runtime.getRuntime().halt(0);
          });
      member.run();
    }
  }

  /** One run. */
  static final class Start {
    private Start() {}

    public static void main(String[] args) throws IOException {
      var file = MappedMarkFile.open(Path.of(args[0]), Run.CLUSTER, Run.DISK);
      System.out.println("found " + file.read().map(Mark::run).orElse(0L));
      for (int end = 1; args.length > 1 && end <= 2; end++) {
        file.write(new Mark(Long.parseLong(args[1]), end));
      }
    }
  }

  private List<Integer> marksFoundIn(String story) throws Exception {
    assumeTrue(mayMount(), "this user may not mount a tmpfs");
    Process shell = inOwnMounts(MOUNT + "\n" + WORDS + story);
    String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(said).isZero();
    return said.lines()
        .filter(line -> line.startsWith("found "))
        .map(line -> Integer.valueOf(line.substring("found ".length())))
        .toList();
  }

  private boolean mayMount() throws InterruptedException {
    try {
      return inOwnMounts(MOUNT).waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  private Process inOwnMounts(String script) throws IOException {
    return new ProcessBuilder(
            "unshare",
            "--mount",
            "sh",
            "-ec",
            script,
            "sh",
            folder.toString(),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            System.getProperty("java.class.path"),
            Start.class.getName())
        .redirectErrorStream(true)
        .start();
  }
}
