package dev.holdfast.server;

import dev.holdfast.server.cli.Commands;
import dev.holdfast.server.loop.Logs;

/** The entry point of a node, of a member of the coordinator, and of a local cluster. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    int status = Commands.commandLine().execute(args);
    Logs.finish();
    System.exit(status);
  }
}
