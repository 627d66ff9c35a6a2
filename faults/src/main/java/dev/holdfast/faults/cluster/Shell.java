package dev.holdfast.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/** Runs what Java has no call for. */
public final class Shell {
  private Shell() {}

  /** Sends a signal, named without its {@code SIG}. A process that has gone is left in peace. */
  public static void signal(String name, long pid) {
    succeeds("kill -s \"$1\" \"$2\" 2>/dev/null", name, Long.toString(pid));
  }

  /**
   * Returns whether children are born deaf to a signal, as a script's background jobs are to INT.
   */
  public static boolean ignores(String name) {
    return succeeds("kill -s \"$1\" $$", name);
  }

  /** Returns whether a program is on the path. */
  public static boolean has(String program) {
    return succeeds("command -v \"$1\"", program);
  }

  static boolean succeeds(String script, String... arguments) {
    var command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    command.addAll(List.of(arguments));
    try {
      var shell =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.INHERIT)
              .start();
      return shell.onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
