package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expectSilence;
import static dev.holdfast.faults.it.Site.sendAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rule D4: the two things that only an operator can decide. */
class LossIT {
  private static final String OFF = "--switched-off-for-good";
  private static final String LOSS = "--confirmed-writes-may-be-lost";

  @AutoClose private final Site site = new Site("loss", "--nodes=3", "--shards=6");
  private final Stock stock = new Stock(site);
  private final Operator operator = new Operator(site.node(0));
  private final String show = site.newShow();

  @Test
  void afterAPowerCutShardsWaitForAMissingNodeUntilItIsDeclaredLost() {
    Member.kill(site.cluster.nodes());
    site.cluster.nodes().forEach(Member::loseRunFolder);
    site.allBut(site.node(2)).forEach(Member::start);
    await("two nodes are back", () -> site.node(0).isReady() && site.node(1).isReady());

    expectShut();
    assertThat(operator.expect(4, "status")).contains("SHUT", "without n3", "declare-lost");
    assertThat(operator.expect(0, "accept-loss", LOSS)).contains("no loss was accepted");
    assertThat(operator.expect(2, "declare-lost", "n3")).contains(OFF);
    assertThat(operator.expect(1, "declare-lost", "n2", OFF)).contains("n2 is running");
    operator.awaitShut("waiting_for_nodes");

    operator.insist("declare-lost", "n3", OFF);
    stock.checkAndAdd(site.node(0));
    expectBarred(site.node(2));
  }

  @Test
  void shardsWithoutAMajorityStayShutUntilTheLossIsAccepted() {
    site.node(1).kill();
    // With one node down, the other two both have whatever is confirmed from here on.
    stock.checkAndAdd(site.node(0));
    site.node(2).pause();
    operator.awaitShut("waiting_for_nodes");
    assertThat(operator.expect(2, "accept-loss", "n2", "n3", OFF)).contains(LOSS);
    assertThat(operator.expect(2, "accept-loss", "n2", "n3", LOSS)).contains(OFF);

    operator.insist("declare-lost", "n2", "n3", OFF);
    operator.awaitShut("majority_lost");
    expectShut();
    assertThat(operator.expect(1, "accept-loss", LOSS)).contains("Add a node first");

    Node added = site.addNode();
    await("the node has joined", () -> operator.replicasOn(added) >= 0);
    assertThat(operator.expect(0, "accept-loss", "n2", "n3", OFF, LOSS)).contains("is accepted");
    stock.checkAndAdd(added);

    site.node(2).resume();
    await("the node that was only paused has stopped itself", () -> !site.node(2).isRunning());
    site.addNode();
    operator.awaitFullStrength();
    stock.checkAndAdd(site.node(0));
    expectBarred(site.node(1));
  }

  private void expectShut() {
    expectSilence(sendAll(List.of(site.node(0)), List.of(Call.get("/shows/" + show))));
  }

  private static void expectBarred(Node node) {
    node.start();
    await(node + " is turned away", () -> !node.isRunning());
    assertThat(node.log()).content().contains("may never return");
  }
}
