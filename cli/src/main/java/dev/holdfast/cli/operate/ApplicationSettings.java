package dev.holdfast.cli.operate;

import dev.holdfast.host.security.SecretWatcher;
import dev.holdfast.host.security.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** An application's settings and secrets. */
public sealed class ApplicationSettings permits ApplicationOptions {
  /** The setting that names Larkfield's payment provider. */
  public static final String PAYMENTS = "payments";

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

  /** The settings, and the secrets among them. A launcher must not pass these on as flags. */
  public Map<String, String> settingsWithSecrets() throws IOException {
    Map<String, String> all = settings();
    for (var secret : secrets.entrySet()) {
      if (!Files.isReadable(secret.getValue())) {
        // It may yet appear. Its name is left out, as it may be the secret itself, given by
        // mistake.
        throw new IOException(
            "--secret " + secret.getKey() + " must name a file that this user can read");
      }
      try {
        all.put(secret.getKey(), TextFile.secretIn(secret.getValue()));
      } catch (IOException e) {
        throw new IllegalArgumentException(
            "--secret " + secret.getKey() + ": " + e.getMessage(), e);
      }
    }
    return all;
  }

  /** Gives {@code onChange} all the settings whenever a secret differs from those in force. */
  public void watchSecrets(Map<String, String> inForce, Consumer<Map<String, String>> onChange) {
    new SecretWatcher(inForce, secrets, onChange).start();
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
