package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.expectSilence;
import static dev.holdfast.faults.it.Site.sendAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator of three members, any or all of which may fail. */
class CoordinatorIT {
  @AutoClose private static Site site;
  private static Stock stock;

  @BeforeAll
  static void start() {
    site =
        new Site(
            "coordinator",
            "--nodes=4",
            "--shards=8",
            "--coordinators=3",
            "--node-option=--repair-grace=3s");
    stock = new Stock(site);
  }

  @BeforeEach
  void restore() {
    site.restore();
  }

  @Test
  void withAllOfItDownOwnersServeAndTakeoverAndRepairResumeWhenItIsBack() {
    String show = site.newShow();
    String hold = site.buy(site.node(0), show, 14);
    Member.kill(site.cluster.coordinators());
    stock.checkAndAdd(site.node(0));
    Node owner = site.placement(show).owner();
    Node other = site.allBut(owner).getFirst();
    var operator = new Operator(other);

    owner.kill();
    expectSilence(sendAll(List.of(other), List.of(Call.get("/shows/" + show))));
    assertThat(operator.expect(4, "status")).contains("coordinator is out of reach", "no owner");

    site.cluster.coordinators().forEach(Member::start);
    expectHolder(other, show, 14, hold);
    await("the dead node is replaced", () -> operator.replicasOn(owner) == 0);
    operator.awaitFullStrength();
    stock.checkAndAdd(other);
  }

  @Test
  void aTakeoverSucceedsWhicheverMemberIsPaused() {
    String show = site.newShow();
    int seat = 0;
    for (Member paused : site.cluster.coordinators()) {
      String hold = site.hold(site.node(0), show, "ann", ++seat);
      Node owner = site.placement(show).owner();

      paused.pause();
      owner.kill();

      expectHolder(site.allBut(owner).getFirst(), show, seat, hold);
      site.restore();
    }
    stock.checkAndAdd(site.node(0));
  }
}
