package dev.holdfast.bench;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.sockets.SocketsCommand;
import dev.holdfast.bench.wire.Fatal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./holdfast bench}. The flags and what they mean are fixed by bench/README.md. */
@Command(
    name = "holdfast bench",
    description = "Puts a cluster under load from outside, times it, and checks every answer.",
    subcommands = {
      Sale.class,
      Workloads.Onsale.class,
      Workloads.Rush.class,
      Workloads.Fleet.class,
      Workloads.Holds.class,
      SocketsCommand.class,
      Floor.class
    },
    scope = CommandLine.ScopeType.INHERIT,
    sortOptions = false,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    usageHelpWidth = 100,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:every request was answered, and every answer was right",
      "1:an answer was wrong",
      "2:the flags were wrong",
      "3:the run failed, or some request was never answered"
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(commandLine().execute(Variation.expand(args)));
  }

  static Workload parse(String... args) {
    return (Workload) commandLine().parseArgs(args).subcommand().commandSpec().userObject();
  }

  private static CommandLine commandLine() {
    return new CommandLine(new Main())
        .registerConverter(Duration.class, Flags::duration)
        .registerConverter(InetSocketAddress.class, Flags::address)
        .registerConverter(Event.class, Flags::event)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true) // A flag that is given beats one that --vary drew.
        .setParameterExceptionHandler((failure, _) -> {
          var command = failure.getCommandLine();
          command.getErr().println("bench: " + failure.getMessage());
          command.getErr().println("See " + command.getCommandSpec().qualifiedName() + " --help");
          return CommandLine.ExitCode.USAGE;
        })
        .setExecutionExceptionHandler((failure, command, _) -> {
          if (failure instanceof IOException)
            command.getErr().println("bench: " + failure.getMessage());
          else failure.printStackTrace(command.getErr());
          return Fatal.EXIT_CODE;
        });
  }
}
