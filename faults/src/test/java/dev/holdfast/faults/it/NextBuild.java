package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Cluster;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** Makes the server of a later release: this one, with other link versions and formats. */
final class NextBuild {
  static final Path PRESENT = Cluster.checkout().resolve("cli/target/holdfast-cli.jar");
  private static final String BUILD = "dev/holdfast/host/release/Build";
  private static final Pattern RANGE =
      Pattern.compile("(LINKS|FORMATS) = new Versions\\(\\d+, (\\d+)\\)");

  private NextBuild() {}

  /** Has this build's newest link version and format, and the next of each. */
  static Path compatible(Path folder) throws IOException {
    return compile(
        folder, source -> RANGE.matcher(source).replaceAll("$1 = new Versions($2, $2 + 1)"));
  }

  /** Has only the next link version, or only the next format. */
  static Path withOnlyTheNext(String range, Path folder) throws IOException {
    return compile(
        folder,
        source ->
            RANGE
                .matcher(source)
                .replaceAll(
                    it -> it.group(1).equals(range) ? "$1 = new Versions($2 + 1, $2 + 1)" : "$0"));
  }

  private static Path compile(Path folder, UnaryOperator<String> change) throws IOException {
    String source =
        Files.readString(Cluster.checkout().resolve("host/src/main/java/" + BUILD + ".java"));
    assertThat(change.apply(source)).isNotEqualTo(source);
    Path changed = Files.writeString(folder.resolve("Build.java"), change.apply(source));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-cp", PRESENT.toString(), changed.toString()))
        .isZero();
    Path jar = Files.copy(PRESENT, folder.resolve(PRESENT.getFileName()));
    Files.createSymbolicLink(folder.resolve("lib"), PRESENT.resolveSibling("lib"));
    // The main jar comes before its libraries, so a class in it hides the original.
    try (var contents = FileSystems.newFileSystem(jar)) {
      Files.createDirectories(contents.getPath(BUILD).getParent());
      Files.copy(
          folder.resolve("Build.class"),
          contents.getPath(BUILD + ".class"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return jar;
  }
}
