package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes come and go for good, until none of the first ones is left. */
class HealingIT {
  private static final int SHARDS = 12;

  @AutoClose
  private final Site site =
      new Site("healing", "--nodes=3", "--shards=" + SHARDS, "--node-option=--repair-grace=3s");

  @Test
  void theDataOutlivesEveryNodeThatFirstHeldIt() {
    var stock = new Stock(site);
    assertThat(new Operator(site.node(0)).expect(1, "drain", "n1"))
        .contains("only 2 would be left");

    Node fourth = site.addNode();
    var operator = new Operator(fourth);
    await("the new node has its share", () -> operator.replicasOn(fourth) >= 3 * SHARDS / 4 - 1);
    operator.awaitFullStrength();
    stock.checkAndAdd(fourth);

    site.node(0).kill();
    await("the lost node is replaced", () -> operator.replicasOn(site.node(0)) == 0);
    operator.awaitFullStrength();
    stock.checkAndAdd(fourth);

    site.node(1).kill();
    await(
        "the lack of a node is reported",
        () -> operator.run("status").output().contains("Add a node"));
    stock.checkAndAdd(fourth);
    site.addNode();
    operator.awaitFullStrength();

    site.addNode();
    await("the node has joined", () -> operator.replicasOn(site.node(5)) >= 0);
    assertThat(operator.expect(0, "drain", "n3")).contains("can be switched off");
    assertThat(operator.replicasOn(site.node(2))).isZero();
    site.node(2).kill();
    operator.cleanStatus();
    stock.checkAndAdd(fourth);

    site.node(2).start();
    operator.expect(0, "drain", "n3", "--undo");
    await("the node is given replicas again", () -> operator.replicasOn(site.node(2)) > 0);
    operator.awaitFullStrength();
    stock.checkAndAdd(site.node(2));
  }
}
