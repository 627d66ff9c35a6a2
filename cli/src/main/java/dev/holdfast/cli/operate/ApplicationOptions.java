package dev.holdfast.cli.operate;

import dev.holdfast.cli.Installation;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.server.node.ApplicationJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Which application to run, and its settings. */
public final class ApplicationOptions extends ApplicationSettings {
  @Option(
      names = "--app",
      paramLabel = "JAR",
      showDefaultValue = Visibility.NEVER,
      description = "The application. The default is the example, Larkfield Seats.")
  @Nullable Path jar;

  public boolean isLarkfield() {
    return jar == null;
  }

  /** A file that is missing may yet appear, so that is no mistake in the flags. */
  public Path jar() throws IOException {
    Path chosen = (jar == null ? Installation.exampleJar() : jar).toAbsolutePath().normalize();
    if (Files.notExists(chosen)) {
      throw new IOException("there is no application jar at " + chosen);
    }
    return chosen;
  }

  /** Loads the jar, and returns what it declares. */
  public JarSchema declarations() throws IOException {
    return ApplicationJar.declarations(jar(), settingsWithSecrets());
  }
}
