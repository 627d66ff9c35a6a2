package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.release.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ReleaseIT builds such a project, and runs its test. */
class NewCommandTest {
  private @TempDir Path folder;

  @Test
  void aProjectIsTheQuickstartsUnderItsOwnName() throws IOException {
    Path quickstart = Path.of("..", "examples", "quickstart");

    assertThat(make("shop")).isZero();

    assertThat(folder.resolve("shop/pom.xml"))
        .content()
        .contains(
            "<artifactId>shop<", "<finalName>shop<", "<version>" + Build.CURRENT.release() + "<");
    try (Stream<Path> files = Files.walk(quickstart.resolve("src"))) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(it ->
              assertThat(folder.resolve("shop").resolve(quickstart.relativize(it)))
                  .hasSameTextualContentAs(it));
    }
  }

  @Test
  void aFolderInUseAndABadNameAreRefused() throws IOException {
    Path own =
        Files.writeString(Files.createDirectory(folder.resolve("shop")).resolve("pom.xml"), "mine");

    assertThat(make("shop")).isEqualTo(2);
    assertThat(make("a<b")).isEqualTo(2);

    assertThat(own).hasContent("mine");
    assertThat(folder.resolve("a<b")).doesNotExist();
  }

  private int make(String name) {
    return Commands.commandLine(Map.of()).execute("new", folder.resolve(name).toString());
  }
}
