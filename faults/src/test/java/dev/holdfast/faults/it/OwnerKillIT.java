package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.expectHolder;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The one real cluster of the quick tests. {@link TakeoverIT} tells the longer stories. */
class OwnerKillIT {
  @Test
  void aPaidSeatSurvivesTheKillOfItsOwnerAndTheSaleGoesOn() {
    try (var site = new Site("owner-kill", "--nodes=3", Site.NO_BALANCER)) {
      site.cluster.awaitFullStrength();
      String show = site.newShow();
      var before = site.placement(show);
      String hold = site.buy(before.owner(), show, 14);

      before.owner().kill();

      for (var follower : before.followers()) {
        expectHolder(follower, show, 14, hold);
        assertThat(Site.read(follower, "/shows/" + show + "/holds/" + hold).text("state"))
            .isEqualTo("paid");
      }
      site.buy(before.followers().getFirst(), show, 15);
      assertThat(site.placement(show).epoch()).isGreaterThan(before.epoch());
    }
  }
}
