package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules R1 to R6: the coordinator's disks are all lost, and it is rebuilt from the nodes'. */
class RebuildIT {
  private static final String OFF = "--switched-off-for-good";

  @AutoClose
  private final Site site = new Site("rebuild", "--nodes=4", "--zones=2", "--shards=8", "--tls");

  private final Stock stock = new Stock(site);
  private final Member coordinator = site.cluster.coordinators().getFirst();
  private final Path oldDisk = site.cluster.folder().resolve("old-coordinator");
  private final Node first = site.node(0);
  private final Node paused = site.node(3);

  @Test
  void noHoldIsLostThroughTwoRebuildsAndTheOldCoordinatorsReturn(@TempDir Path backup)
      throws IOException {
    assertThat(rebuild(1)).contains("already holds cluster");
    coordinator.kill();
    Files.move(coordinator.data(), oldDisk);
    stock.checkAndAdd(first);

    // One node sleeps through it all, and one has lost its proof.
    paused.pause();
    Member.kill(site.allBut(paused));
    first.loseRunFolder();
    coordinator.start();
    site.allBut(paused).forEach(Member::start);
    await("only n4 is missed", () -> rebuild(1, "--wait=2s").contains("no report from [n4]"));
    assertThat(rebuild(2, "--lost=n4")).contains(OFF);
    assertThat(rebuild(0, "--lost=n4", OFF, "--wait=2m")).contains("generation 1", "[n4]");
    assertThat(rebuild(1)).contains("already holds cluster", "generation 1");
    acceptTheLossOfTheMissingDisk();
    stock.checkAndAdd(first);

    paused.resume();
    await("its replicas are replaced", first::seesFullStrength);
    stock.checkAndAdd(first);
    assertThat(new Operator(first).expect(0, "backup", backup.toString(), tls()))
        .contains("It holds every write");
    paused.kill();
    expectRefused(paused, "may never return");

    coordinator.kill();
    Folders.delete(coordinator.data());
    Files.move(oldDisk, coordinator.data());
    coordinator.loseRunFolder(); // With its mark, the member would refuse before any node could.
    coordinator.start();
    first.kill();
    expectRefused(first, "a rebuild has bound this disk to generation 1");

    // This time a node's disk is gone too, and nobody has to say again that n4 is lost.
    Member.kill(site.cluster.members());
    Folders.delete(coordinator.data());
    Folders.delete(site.node(1).data());
    coordinator.start();
    site.allBut(paused).forEach(Member::start);
    assertThat(rebuild(0, "--wait=2m")).contains("generation 2", "barred: [n4]", "disks: [n2]");
    acceptTheLossOfTheMissingDisk();
    stock.checkAndAdd(site.node(1));
    await("the empty disk is filled", first::seesFullStrength);
    assertThat(first.askAdmin("/cluster").json().findValuesAsString("zone")).contains("z1", "z2");
  }

  /** R7. The other disks are the latest, so every hold must be there afterwards. */
  private void acceptTheLossOfTheMissingDisk() {
    var operator = new Operator(first);
    List<String> wanted = List.of("rebuilt_without_a_copy");
    await(
        "nothing else is wrong",
        () ->
            first.askAdmin("/cluster").json().findValuesAsString("condition").stream()
                .distinct()
                .toList()
                .equals(wanted));
    assertThat(operator.expect(4, "status", tls())).contains("rebuilt without", "accept-loss");
    assertThat(operator.expect(0, "accept-loss", "--confirmed-writes-may-be-lost", tls()))
        .contains("Each goes on from the best copy left");
  }

  private String rebuild(int exit, String... options) {
    var command = new ArrayList<>(List.of("rebuild-coordinator", tls()));
    command.add("--coordinator=" + site.cluster.connectString());
    command.addAll(List.of(options));
    Operator.Outcome outcome = Operator.run(command, () -> "see " + coordinator.log());
    assertThat(outcome.exit()).as(outcome.output()).isEqualTo(exit);
    return outcome.output();
  }

  private String tls() {
    return "--tls=" + site.cluster.folder().resolve("tls/localhost");
  }

  private static void expectRefused(Node node, String why) {
    node.start();
    await(node + " is turned away", () -> !node.isRunning());
    assertThat(node.log()).content().contains(why);
  }
}
