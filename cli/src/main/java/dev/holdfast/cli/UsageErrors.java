package dev.holdfast.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The parser quotes what it cannot place. That may be a secret, and a service logs its errors. */
final class UsageErrors {
  private UsageErrors() {}

  static String withoutSettings(ParameterException failure) {
    String message = String.valueOf(failure.getMessage());
    CommandSpec command = failure.getCommandLine().getCommandSpec();
    if (command.findOption("--set") == null && !command.name().equals("changes")) {
      return message;
    }
    if (failure instanceof UnmatchedArgumentException stray && !stray.getUnmatched().isEmpty()) {
      String first = stray.getUnmatched().getFirst().split("=", 2)[0];
      return first.matches("--[a-z-]+")
          ? "Unknown option: '" + first + "'"
          : "An argument belongs to no option. Put quotes around a value that has spaces";
    }
    return message
        .replaceFirst("(?s)(KEY=VALUE format) but was .*", "$1")
        .replaceFirst("(?s)(but found '--[a-z-]+)=.*", "$1'");
  }
}
