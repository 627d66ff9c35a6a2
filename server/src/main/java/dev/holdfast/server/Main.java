package dev.holdfast.server;

import dev.holdfast.server.cli.Commands;

/** The entry point of a node, of a member of the coordinator, and of a local cluster. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(Commands.commandLine().execute(args));
  }
}
