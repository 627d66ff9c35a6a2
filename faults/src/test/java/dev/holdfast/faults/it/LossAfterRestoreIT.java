package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that came from a backup loses every copy of some shards, and goes on (D4). */
@Timeout(600)
class LossAfterRestoreIT {
  private static final int TICKETS = 5;

  @AutoClose private Site site;
  private int seats;

  @Test
  void shardsThatLostEveryCopyReopenEmptyAndTicketsFlowAgain(@TempDir Path backup) {
    try (var original = new Site("before-restore", "--nodes=3", "--shards=24")) {
      new Operator(original.node(0)).expect(0, "backup", backup.toString());
    }
    site = new Site("loss-after-restore", "--nodes=6", "--restore=" + backup);
    // Until then the balancer may move a copy off the victims, and that shard would survive.
    var observer = new Operator(site.node(0));
    await(
        "the replicas are spread evenly",
        () -> site.cluster.nodes().stream().allMatch(it -> observer.replicasOn(it) == 24 * 3 / 6));
    site.cluster.awaitFullStrength();
    List<Node> victims = site.placement("lost").replicas();
    Predicate<List<Node>> spared = nodes -> nodes.stream().filter(victims::contains).count() < 2;
    String keptShow = find("show", spared);
    String keptAccount = find("account", spared);
    String lostAccount = find("account", victims::containsAll);
    List<String> soldByLostShow = sell("lost", keptAccount);
    List<String> soldByKeptShow = sell(keptShow, lostAccount);
    awaitTickets(keptAccount, soldByLostShow);
    awaitTickets(lostAccount, soldByKeptShow);

    Member.kill(victims);
    victims.forEach(node -> Folders.empty(node.data()));
    victims.forEach(Member::start);
    await("the nodes are back", () -> victims.stream().allMatch(Node::isReady));
    var operator = new Operator(site.node(0));
    operator.awaitShut("majority_lost");
    assertThat(operator.expect(0, "accept-loss", "--confirmed-writes-may-be-lost"))
        .contains("is accepted", "start empty", "Messages");
    operator.awaitFullStrength();

    List<String> soldAfterwards = sell("lost", keptAccount);
    assertThat(soldAfterwards)
        .as("the ids of new holds")
        .doesNotContainAnyElementsOf(soldByLostShow);
    soldByLostShow.addAll(soldAfterwards);
    awaitTickets(keptAccount, soldByLostShow);
    awaitTickets(lostAccount, sell(keptShow, lostAccount));

    assertThat(operator.cleanStatus()).contains("A loss was accepted").doesNotContain("restore");
    assertThat(operator.expect(0, "inspect", "show/lost")).contains("A loss was accepted");
    assertThat(site.node(0).askAdmin("/metrics").body())
        .containsPattern("holdfast_accepted_losses_total [1-9]");
    assertThat(operator.expect(1, "restore", backup.toString())).contains("reopened empty");
    awaitTickets(keptAccount, soldByLostShow);
  }

  @Test
  void aShardThatLosesEveryCopyAlongWithTheCoordinatorNeedsNoBackupToReopen(@TempDir Path backup) {
    try (var original = new Site("before-rebuild", "--nodes=3", "--shards=8")) {
      new Operator(original.node(0)).expect(0, "backup", backup.toString());
    }
    site = new Site("rebuild-after-restore", "--nodes=4", "--restore=" + backup);
    site.cluster.awaitFullStrength();
    List<Node> victims = site.placement("lost").replicas();
    Node witness =
        site.cluster.nodes().stream().filter(it -> !victims.contains(it)).findAny().orElseThrow();
    await("the restore is noted", () -> Files.exists(witness.data().resolve("restored")));

    Member.kill(site.cluster.members());
    victims.forEach(node -> Folders.empty(node.data()));
    site.cluster.coordinators().forEach(member -> Folders.empty(member.data()));
    site.cluster.members().forEach(Member::start);
    var rebuild =
        List.of(
            "rebuild-coordinator", "--wait=5s", "--coordinator=" + site.cluster.connectString());
    await("all have reported", () -> Operator.run(rebuild, () -> "a rebuild hangs").exit() == 0);
    var operator = new Operator(witness);
    await("the nodes are back", () -> site.cluster.nodes().stream().allMatch(Node::isReady));
    operator.awaitShut("majority_lost");

    assertThat(operator.expect(0, "accept-loss", "--confirmed-writes-may-be-lost"))
        .contains("start empty")
        .doesNotContain("sealed");
    operator.awaitFullStrength();
    sell("lost", "account");
  }

  /** Returns the id of some object whose replicas are on such nodes. */
  private String find(String type, Predicate<List<Node>> replicas) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> type + number)
        .filter(id -> replicas.test(site.cluster.placement(type, id).replicas()))
        .findFirst()
        .orElseThrow();
  }

  /** Makes the show if need be, and returns the holds in the order in which they were paid. */
  private List<String> sell(String show, String account) {
    Node door = site.node(0);
    assertThat(insist(door, Call.createShow(show, 1000, 3_600_000)).status()).isIn(200, 201);
    var holds = new ArrayList<String>();
    while (holds.size() < TICKETS) {
      Call hold = Call.holdOnAccount(show, "buyer", account, seats++).withKey(site.newName());
      holds.add(expect(201, insist(door, hold)).text("hold"));
      Site.awaitState(door, show, holds.getLast(), "paid");
    }
    return holds;
  }

  private void awaitTickets(String account, List<String> holds) {
    await(account + " has its tickets", () -> ticketsOf(account).size() >= holds.size());
    assertThat(ticketsOf(account)).isEqualTo(holds);
  }

  private List<String> ticketsOf(String account) {
    return Site.read(site.node(0), "/accounts/" + account)
        .json()
        .required("tickets")
        .valueStream()
        .map(ticket -> Json.text(ticket, "hold"))
        .toList();
  }
}
