package dev.holdfast.cli;

import dev.holdfast.coordinator.ensemble.Ensemble;
import dev.holdfast.coordinator.ensemble.EnsembleMember;
import dev.holdfast.coordinator.ensemble.MemberConfig;
import dev.holdfast.host.folder.Boot;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = {
      "Run one member of the coordinator, an embedded ZooKeeper of 1, 3 or 5 members.",
      "A new coordinator starts once all its members run. Then make a cluster on it with init."
    },
    footer = {
      "",
      "--presume-lost is only ever a flag, and not a variable or a line of the file. A"
          + " member with no mark yet needs one free page in --run-dir. One whose disk is full or"
          + " fails exits with 70."
    })
final class CoordinatorCommand implements Callable<Integer> {
  @Option(
      names = "--members",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:2181",
      description =
          "Every member, in the same order on each. Nodes take the same list as --coordinator."
              + " A member uses its port and the next three.")
  List<InetSocketAddress> members;

  @Option(names = "--id", paramLabel = "N", description = "This member's place in that list.")
  int id = 1;

  @Option(names = "--data", paramLabel = "DIR", description = "Holds all that the member stores.")
  Path data = Path.of(".holdfast", "coordinator");

  @Option(
      names = "--run-dir",
      paramLabel = "DIR",
      description = "A folder that a reboot empties, and that is never backed up with the data.")
  Path runFolder = Boot.defaultRunFolder();

  /**
   * Ends a wait that would otherwise last for ever, so there is no gain to measure. It is off
   * because the absent member may have the newest copy. Turn it on only after a power cut, for a
   * member that cannot return. See journal/coordinator-disks.md.
   */
  @Option(
      names = "--presume-lost",
      split = ",",
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description =
          "After all members have lost power, do not wait for these. They must be switched off"
              + " until the rest have a quorum.")
  Set<Integer> presumedLost = new HashSet<>();

  @Mixin SecurityOptions guard;

  @Mixin LogOptions logs;

  @Override
  public Integer call() throws IOException, InterruptedException {
    logs.apply("coordinator-" + id);
    Security security = guard.load();
    var config =
        new MemberConfig(new Ensemble(members), id, data, runFolder, presumedLost, security);
    String host = members.get(id - 1).getHostString();
    guard.check(security, Ports.resolve(host), host);
    new EnsembleMember(config).run();
    return 0;
  }
}
