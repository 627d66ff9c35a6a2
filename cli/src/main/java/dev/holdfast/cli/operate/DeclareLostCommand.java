package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Orders;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-lost",
    description = {
      "Say that nodes will never return (rule D4). Their replicas are replaced at once, and shards"
          + " that waited for them take the other disks at their word.",
      "This cannot be undone: the nodes are barred from the cluster. A name is free for a new,"
          + " empty disk once no shard counts on it."
    },
    footer = {
      "",
      "It refuses a node that shows any sign of life. A barred node is refused at its"
          + " start, and stops itself if it wakes up."
    })
public final class DeclareLostCommand implements Callable<Integer> {
  static final String CONFIRMATION = "--switched-off-for-good";

  @Parameters(arity = "1..*", paramLabel = "NODE", description = "The nodes' names.")
  List<String> names;

  @Mixin AdminPort admin;

  /**
   * Lets the command bar the nodes; there is no gain to measure. It is off because only a person
   * can know that they are gone for good. Turn it on once you have made sure of that. See
   * journal/operators-commands.md.
   */
  @Option(names = CONFIRMATION, description = "Confirms that these nodes can never run again.")
  boolean switchedOff;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    declare(admin, names, switchedOff, report);
    report.result(Map.of("barred", names), "Run holdfast status to follow the repair.");
    return 0;
  }

  static void declare(AdminPort admin, List<String> names, boolean switchedOff, Report report)
      throws IOException, InterruptedException {
    for (String name : names) {
      if (!switchedOff) {
        throw new IllegalArgumentException(
            "a node that is only paused or cut off may hold confirmed writes that no other has."
                + " Make sure that %s can never run again, and say so with %s"
                    .formatted(String.join(" and ", names), CONFIRMATION));
      }
      admin.order("PUT", name, "lost", Orders.SWITCHED_OFF);
      report.progress(name + " is declared lost, and barred from the cluster.");
    }
  }
}
