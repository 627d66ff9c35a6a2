package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PrecedenceTest {
  @Test
  void aThreadThatYieldsIsNicerAndOneThatIsDemotedNicerStill() throws Exception {
    var task =
        new FutureTask<>(() -> {
          Precedence.yieldToRequests();
          assertThat(nice()).isGreaterThanOrEqualTo(5);
          Precedence.demote(Precedence.currentThreadId());
          assertThat(nice()).isGreaterThanOrEqualTo(13);
          return true;
        });

    Thread.ofPlatform().start(task);

    assertThat(task.get()).isTrue();
  }

  @Test
  void bulkWorkIsNiceAndKeepsToTheCornerEvenIfItBeganThere() throws Exception {
    BitSet corner = Precedence.cornerOf(Kernel.coresOf(Kernel.THIS_THREAD));
    var task =
        new FutureTask<>(() -> {
          Precedence.carryRequests();
          Precedence.workInBulk();
          Precedence.workInBulk();
          assertThat(nice()).isGreaterThanOrEqualTo(5);
          return Kernel.coresOf(Kernel.THIS_THREAD);
        });

    Thread.ofPlatform().start(task);

    assertThat(task.get()).isEqualTo(corner).isNotEqualTo(new BitSet());
  }

  @Test
  void theCornerIsTheLastOfTheAllowedCoresAndOnASmallHostAllOfThem() {
    assertThat(Precedence.cornerOf(cores(0, 32))).isEqualTo(cores(20, 32));
    assertThat(Precedence.cornerOf(cores(64, 80))).isEqualTo(cores(74, 80));
    assertThat(Precedence.cornerOf(cores(0, 8))).isEqualTo(cores(4, 8));
    assertThat(Precedence.cornerOf(cores(0, 7))).isEqualTo(cores(0, 7));
  }

  @Test
  void requestsKeepOffAnInterruptedCoreUnlessTheHostIsSmall() {
    assertThat(Precedence.quietOf(cores(0, 24), cores(23, 24))).isEqualTo(cores(0, 23));
    assertThat(Precedence.quietOf(cores(0, 16), cores(31, 32))).isEqualTo(cores(0, 16));
    assertThat(Precedence.quietOf(cores(0, 8), cores(7, 8))).isEqualTo(cores(0, 8));
  }

  @Test
  void andOutOfTheCornerIfSixteenCoresAreLeft() {
    assertThat(Precedence.quietOf(cores(0, 32), cores(0, 1))).isEqualTo(cores(1, 20));
    assertThat(Precedence.quietOf(cores(0, 25), new BitSet())).isEqualTo(cores(0, 16));
  }

  private static BitSet cores(int from, int to) {
    var cores = new BitSet();
    cores.set(from, to);
    return cores;
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
