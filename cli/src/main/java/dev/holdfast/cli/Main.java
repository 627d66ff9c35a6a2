package dev.holdfast.cli;

import dev.holdfast.host.log.Logs;
import dev.holdfast.sandbox.JdkCheckpoints;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.NameCache;
import java.io.IOException;
import java.io.ObjectInputFilter;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionStrategy;
import picocli.CommandLine.ParseResult;

/** The entry point of a node, of a member of the coordinator, and of a local cluster. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    NameCache.shorten();
    // Nothing here uses Java's deserialization. This keeps libraries and applications from it too.
    if (ObjectInputFilter.Config.getSerialFilter() == null) {
      ObjectInputFilter.Config.setSerialFilter(ObjectInputFilter.Config.createFilter("!*"));
    }
    // Netty's search for leaked buffers takes stack traces, which was 1.5% of a busy loop's time.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    HeapBudget.ofThisProcess().limitDirectMemory();
    CommandLine commands = Commands.commandLine();
    IExecutionStrategy usual = commands.getExecutionStrategy();
    int status = commands.setExecutionStrategy(it -> usual.execute(prepareJvm(it))).execute(args);
    Logs.finish();
    System.exit(status);
  }

  /** Only a node needs checkpoints in the JDK, and they take most of a second to add. */
  private static ParseResult prepareJvm(ParseResult parsed) {
    CommandLine chosen = parsed.asCommandLineList().getLast();
    if (chosen.getCommandSpec().userObject() instanceof NodeCommand) {
      try {
        JdkCheckpoints.add();
      } catch (IOException e) {
        throw new CommandLine.ExecutionException(chosen, e.toString(), e);
      }
    }
    return parsed;
  }
}
