package dev.holdfast.server.cli.operate;

import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.server.node.ApplicationJar;
import dev.holdfast.server.release.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Which application to run, and its settings. */
public final class ApplicationOptions {
  /** The setting that names Larkfield's payment provider. */
  public static final String PAYMENTS = "payments";

  @Option(
      names = "--app",
      paramLabel = "JAR",
      showDefaultValue = Visibility.NEVER,
      description = "The application. The default is the example, Larkfield Seats.")
  @Nullable Path jar;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A setting for the application.")
  Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--secret",
      paramLabel = "KEY=FILE",
      showDefaultValue = Visibility.NEVER,
      description = "A setting whose value is in a file, and so on no command line.")
  Map<String, Path> secrets = new TreeMap<>();

  @Option(
      names = "--" + PAYMENTS,
      paramLabel = "URL|off",
      showDefaultValue = Visibility.NEVER,
      description = "Short for --set payments=URL, which names Larkfield's payment provider.")
  @Nullable String payments;

  public boolean isLarkfield() {
    return jar == null;
  }

  /** A file that is missing may yet appear, so that is no mistake in the flags. */
  public Path jar() throws IOException {
    Path chosen = (jar == null ? Installation.exampleJar() : jar).toAbsolutePath().normalize();
    if (!Files.isRegularFile(chosen)) {
      throw new IOException("there is no application jar at " + chosen);
    }
    return chosen;
  }

  /** The settings, and the secrets among them. A launcher must not pass these on as flags. */
  public Map<String, String> settingsWithSecrets() throws IOException {
    Map<String, String> all = settings();
    for (var secret : secrets.entrySet()) {
      if (!Files.isReadable(secret.getValue())) {
        throw new IOException(
            "--secret " + secret.getKey() + " must name a file that this user can read");
      }
      all.put(secret.getKey(), Files.readString(secret.getValue()).strip());
    }
    return all;
  }

  /** Loads the jar, and returns what it declares. */
  public JarSchema declarations() throws IOException {
    return ApplicationJar.declarations(jar(), settingsWithSecrets());
  }

  /** The flags with which another process finds the same secrets. */
  public Stream<String> secretFlags() {
    return secrets.entrySet().stream()
        .map(it -> "--secret=" + it.getKey() + "=" + it.getValue().toAbsolutePath());
  }

  /** A copy, in order of key. */
  public Map<String, String> settings() {
    var all = new TreeMap<>(settings);
    if (payments != null) {
      all.put(PAYMENTS, payments);
    }
    return all;
  }
}
