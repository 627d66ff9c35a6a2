package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
class NicenessTest {
  @Test
  void aThreadThatYieldsIsNicerButNeverLessNiceThanItWas() throws Exception {
    var task =
        new FutureTask<>(() -> {
          int before = nice();
          Niceness.yieldToRequests();
          assertThat(nice()).isEqualTo(Math.max(before, 5));
          Niceness.demote(Niceness.currentThreadId());
          Niceness.yieldToRequests();
          assertThat(nice()).isEqualTo(Math.max(before, 13));
          return true;
        });

    Thread.ofPlatform().start(task);

    assertThat(task.get()).isTrue();
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
