package dev.holdfast.server.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Which application to run, and its settings. */
final class ApplicationOptions {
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
      names = "--" + LarkfieldDemo.PAYMENTS,
      paramLabel = "URL|off",
      showDefaultValue = Visibility.NEVER,
      description = "Short for --set payments=URL, which names Larkfield's payment provider.")
  @Nullable String payments;

  boolean isLarkfield() {
    return jar == null;
  }

  Path jar() {
    Path chosen = (jar == null ? LarkfieldDemo.jar() : jar).toAbsolutePath().normalize();
    if (!Files.isRegularFile(chosen)) {
      throw new IllegalArgumentException("there is no application jar at " + chosen);
    }
    return chosen;
  }

  /** A copy, in order of key. */
  Map<String, String> settings() {
    var all = new TreeMap<>(settings);
    if (payments != null) {
      all.put(LarkfieldDemo.PAYMENTS, payments);
    }
    return all;
  }
}
