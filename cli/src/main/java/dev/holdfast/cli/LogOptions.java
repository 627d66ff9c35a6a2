package dev.holdfast.cli;

import dev.holdfast.host.log.Logs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a long-running process writes its log, which goes to stderr. */
final class LogOptions {
  @Option(
      names = "--log-format",
      paramLabel = "text|json",
      description = "With json, each line is one object.")
  String format = "text";

  @Option(
      names = "--log-level",
      paramLabel = "warn|info|debug",
      description = "The default is info.")
  @Nullable String level;

  void apply(String processName) {
    if (!format.matches("text|json")) {
      throw new IllegalArgumentException("--log-format is text or json, not " + format);
    }
    if (format.equals("json")) {
      Logs.writeJson(processName);
    }
    if (level != null) {
      if (!level.matches("warn|info|debug")) {
        throw new IllegalArgumentException("--log-level is warn, info or debug, not " + level);
      }
      Logs.setLevel(level);
    }
  }
}
