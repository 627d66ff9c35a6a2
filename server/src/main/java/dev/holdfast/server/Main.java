package dev.holdfast.server;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The command line of a node, a coordinator and a local cluster. */
@Command(name = "holdfast", mixinStandardHelpOptions = true)
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }
}
