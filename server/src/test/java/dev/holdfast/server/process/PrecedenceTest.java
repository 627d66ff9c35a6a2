package dev.holdfast.server.process;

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
  void bulkWorkIsNiceAndKeepsToItsCoresEvenIfItBeganThere() throws Exception {
    BitSet bulk = Affinity.bulkCoresOf(Kernel.coresOf(Kernel.THIS_THREAD));
    var task =
        new FutureTask<>(() -> {
          Precedence.carryRequests();
          Precedence.workInBulk();
          Precedence.workInBulk();
          assertThat(nice()).isGreaterThanOrEqualTo(5);
          return Kernel.coresOf(Kernel.THIS_THREAD);
        });

    Thread.ofPlatform().start(task);

    assertThat(task.get()).isEqualTo(bulk).isNotEqualTo(new BitSet());
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
