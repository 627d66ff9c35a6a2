package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class OutOfMemoryNoteTest {
  @Test
  void aCrashInNativeCodeLeavesItToo(@TempDir Path folder) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of("../deploy/jvm/node.options").toAbsolutePath(),
                "-Xmx64m",
                "-XX:-CreateCoredumpOnCrash",
                "-cp",
                System.getProperty("java.class.path"),
                WildPointer.class.getName())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();

    try (var output = process.inputReader()) {
      assertThat(output.lines()).anyMatch(it -> it.contains("fatal error"));
    }
    assertThat(process.waitFor()).isNotZero();
    assertThat(folder.resolve("note")).exists();
  }

  static final class WildPointer {
    @SuppressWarnings("restricted")
    static void main() throws IOException {
      var _ = OutOfMemoryNote.renew(Path.of("note"));
      MemorySegment.ofAddress(8).reinterpret(Long.BYTES).set(ValueLayout.JAVA_LONG, 0, 1);
    }
  }
}
