package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  private @TempDir Path first;
  private @TempDir Path second;

  @Test
  void aFolderThatIsMountedNoexecIsPassedOverAndLeftClean() throws IOException {
    Path scratch = NativeLibraries.scratchIn(List.of(first, second), it -> it.startsWith(second));

    assertThat(scratch).hasParent(second);
    assertThat(first).isEmptyDirectory();
  }

  @Test
  void ifNoFolderWillDoTheErrorSaysWhatIsWrongWithEach() throws IOException {
    Path underAFile = Files.createFile(second.resolve("file")).resolve("folder");

    assertThatIOException()
        .isThrownBy(() -> NativeLibraries.scratchIn(List.of(first, underAFile), _ -> false))
        .withMessageContainingAll(
            first + " is mounted noexec", underAFile + " cannot be written", "java.io.tmpdir");
  }
}
