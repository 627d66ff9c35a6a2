package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.expectSilence;
import static dev.holdfast.faults.it.Site.sendAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.http.Call;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FiveReplicasIT {
  @AutoClose private static final Site SITE = new Site("five", "--nodes=5", "--replicas=5");

  @Test
  void aHoldSurvivesTheLossOfAnyTwoAndNothingIsAnsweredWithoutThree() {
    SITE.restore();
    String show = SITE.newShow();
    Placement placement = SITE.placement(show);
    assertThat(placement.replicas()).hasSize(5).doesNotHaveDuplicates();
    List<Node> away = placement.followers().subList(0, 2);
    List<Node> lost = List.of(placement.owner(), placement.followers().get(2));
    Node witness = placement.followers().get(3);

    Member.kill(away);
    String hold = SITE.hold(placement.owner(), show, "ann", 14);
    Member.kill(lost);
    lost.forEach(node -> Folders.empty(node.data()));
    away.getFirst().start();
    // It does not stay ready, since it hears only one of its four peers.
    Site.await("a second node is up", () -> away.getFirst().askAdmin("/cluster").status() == 200);
    expectSilence(
        sendAll(
            List.of(witness, away.getFirst()),
            List.of(Call.get("/shows/" + show), Call.hold(show, "rival", 14))));
    for (Node node : List.of(witness, away.getFirst())) {
      for (String probe : List.of("/health/ready", "/health/spare")) {
        Site.await(node.name() + " fails " + probe, () -> node.askAdmin(probe).status() == 503);
      }
    }
    away.getLast().start();

    expectHolder(away.getLast(), show, 14, hold);
    SITE.buy(witness, show, 15);
    SITE.restore();
    expectHolder(lost.getFirst(), show, 14, hold);
  }
}
