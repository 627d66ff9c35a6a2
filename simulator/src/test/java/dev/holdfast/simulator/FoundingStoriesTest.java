package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.world.Machine;
import org.junit.jupiter.api.Test;

/** Only a node that has never answered a peer is believed when it says that it has nothing (D3). */
class FoundingStoriesTest extends Stories {
  @Test
  void aFounderThatDiedBeforeItSavedAnythingIsNoLostDisk() {
    givenMachines(3, 3, 0);
    c.drive().stall();
    c.start();
    pass(seconds(1));
    c.cutPower();
    c.drive().carryOn();
    a.start();
    b.start();
    givenTheShow();
    String hold = hold(a, 14);

    a.kill();
    b.wipeDisk();
    machines().forEach(Machine::start);
    pass(seconds(1));

    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aFounderThatHasAnsweredIsNotBelievedWithItsDiskAsItWasBefore() {
    givenMachines(3, 3, 0);
    var blank = c.folder().image();
    machines().forEach(Machine::start);
    givenTheShow();
    b.kill();
    String hold = hold(a, 14);

    a.kill();
    c.cutPower();
    c.restoreDisk(blank);
    b.start();
    c.start();
    pass(seconds(1));
    assertUnanswered(read(b, 14));

    a.start();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }
}
