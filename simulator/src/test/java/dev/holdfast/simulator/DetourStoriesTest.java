package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The voters reach the owner, and d, which holds no replica, does not. */
class DetourStoriesTest extends Stories {
  @BeforeEach
  void cutTheLink() {
    givenReplicasAndSpares(3, 1);
    cut(d, a);
    cut(a, d);
  }

  @Test
  void itsRequestsAreAnsweredWithinASecondAndTheOwnerStays() {
    long epoch = record().epoch();
    long began = world.scheduler.now();

    String hold = hold(d, 14);

    assertThat(world.scheduler.now() - began).isLessThan(seconds(1));
    pass(seconds(5));
    assertThat(holder(d, 14)).isEqualTo(hold);
    assertThat(record().epoch()).isEqualTo(epoch);
    itEndsWell();
  }

  @Test
  void itsWatchersArePushedEachChange() {
    Watcher watcher = world.addWatcher(show, d).insistOn(d);
    pass(seconds(2));

    // So that no probe can bring what a push did not. The last probe earns pushes for 4 s more.
    withhold(from(d));
    for (int seat = 0; seat < 2; seat++) {
      long before = watcher.version();
      hold(a, seat);
      pass(seconds(2));

      assertThat(watcher.version()).isGreaterThan(before).isEqualTo(show.show().newest());
    }
    itEndsWell();
  }

  @Test
  void aRelayThatCannotProbeIsPushedUntilItsLeaseEndsAndCatchesUpWhenItCan() {
    Watcher watcher = world.addWatcher(show, d).insistOn(d);
    pass(seconds(2));

    Withheld probes = withhold(from(d));
    for (int seat = 0; seat < 5; seat++) {
      long before = watcher.version();
      hold(a, seat);
      pass(millis(700));
      watcher.lookNow();

      assertThat(watcher.version()).isGreaterThan(before).isEqualTo(show.show().newest());
    }
    pass(seconds(3));
    hold(a, 5);
    pass(seconds(1));
    watcher.lookNow();
    assertThat(watcher.version()).isLessThan(show.show().newest());

    probes.stop();
    pass(seconds(2));

    assertThat(watcher.version()).isEqualTo(show.show().newest());
    itEndsWell();
  }

  @Test
  void eitherVoterWillDoWhenTheOtherFailsToo() {
    for (Machine voter : List.of(b, c)) {
      cut(d, voter);
      hold(d, voter == b ? 14 : 15);
      world.cluster.network().heal(d.id(), voter.id());
    }
    itEndsWell();
  }

  @Test
  void bothEndsGoBackToTheDirectWayOnceItWorks() {
    hold(d, 14);
    healLinks();
    pass(seconds(2));

    Withheld detoured = withhold(frame -> frame.bytes()[0] == Detours.PROTOCOL);
    hold(d, 15);
    pass(seconds(1));

    assertThat(detoured.frames).isEmpty();
    itEndsWell();
  }

  @Test
  void aTakeoverIsFollowedFromADetour() {
    String hold = hold(d, 14);

    a.kill();

    assertThat(holder(d, 14)).isEqualTo(hold);
    itEndsWell();
  }

  private void cut(Machine from, Machine to) {
    world.cluster.network().cut(from.id(), to.id(), Cut.DROPS);
  }
}
