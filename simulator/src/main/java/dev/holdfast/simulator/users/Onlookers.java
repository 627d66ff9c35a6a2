package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.runtime.serving.feed.ViewReads;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.Machine;
import java.util.List;

/**
 * People who only look at a show's counts and seats, through one node for a while. Enough of them
 * come at once for that node to answer from a view, and the rest come while its probes are under
 * way.
 */
public final class Onlookers {
  private final Internet internet;
  private final List<BoxOffice> offices;
  private final Dice dice;
  private boolean gone;

  /** {@code offices} is a live view of the shows that are on sale. */
  public Onlookers(Internet internet, List<BoxOffice> offices, Dice dice) {
    this.internet = internet;
    this.offices = offices;
    this.dice = dice;
  }

  public void arrive() {
    if (gone) {
      return;
    }
    if (!offices.isEmpty()) {
      BoxOffice office = dice.chance(0.7) ? offices.getFirst() : dice.pick(offices);
      throng(office, internet.anyMachine(), dice.between(1, 3));
    }
    internet.scheduler().after(dice.between(millis(200), millis(2000)), this::arrive);
  }

  public void leave() {
    gone = true;
  }

  private void throng(BoxOffice office, Machine door, int waves) {
    for (int i = 0; i < ViewReads.CROWD_READS + 4; i++) {
      look(office, door);
    }
    for (int i = 0; i < 8; i++) {
      long atNanos = dice.between(0, millis(900));
      internet.scheduler().after(atNanos, () -> look(office, door));
      atNanos += dice.scaled(micros(50), millis(20));
      internet.scheduler().after(atNanos, () -> look(office, door));
    }
    if (waves > 1) {
      internet.scheduler().after(millis(900), () -> throng(office, door, waves - 1));
    }
  }

  private void look(BoxOffice office, Machine door) {
    if (!gone) {
      int seat = dice.below(office.show().seats());
      (dice.chance(0.6) ? office.readCounts() : office.readSeat(seat)).sendTo(door);
    }
  }
}
