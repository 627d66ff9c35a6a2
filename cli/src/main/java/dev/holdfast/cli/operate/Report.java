package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import picocli.CommandLine.Option;

/** What a command prints: text for people, or one JSON value for scripts. */
final class Report {
  /**
   * Gives scripts a result that they can parse. It is off because people read text more easily.
   * Turn it on in scripts. There is no gain to measure, and journal/operators-commands.md, the
   * entry on these commands, does not discuss it.
   */
  @Option(names = "--json", description = "Print the result as JSON, and all else on stderr.")
  boolean json;

  /** For a command whose stdout is all data. */
  static Report toStderr() {
    var report = new Report();
    report.json = true;
    return report;
  }

  void result(Object value, String text) {
    jsonResult(Json.write(value), text);
  }

  /** JSON goes out as UTF-8, whatever the locale. */
  void jsonResult(byte[] value, String text) {
    if (json) {
      System.out.writeBytes(value);
    }
    System.out.println(json ? "" : text.stripTrailing());
  }

  /** A line on the way to the result. */
  void progress(String line) {
    (json ? System.err : System.out).println(line);
  }
}
