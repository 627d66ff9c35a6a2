package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.core.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Buyers who hold, release, read and repeat themselves, on any node, whether or not earlier ones
 * were answered. They come in rushes and lulls, so that gates fill and shards fall idle.
 */
public final class Crowd {
  private final Internet internet;
  private final List<BoxOffice> offices;
  private final List<Account> accounts;
  private final Dice dice;
  private final long gapNanos;
  private final double holdShare;
  private final List<Errand> persistent = new ArrayList<>();
  private int buyers;
  private boolean gone;

  /** {@code offices} is a live view of the shows that are on sale. */
  public Crowd(Internet internet, List<BoxOffice> offices, List<Account> accounts, Dice dice) {
    this.internet = internet;
    this.offices = offices;
    this.accounts = accounts;
    this.dice = dice;
    gapNanos = dice.scaled(millis(12), millis(80));
    holdShare = dice.pick(List.of(0.15, 0.4, 0.6));
  }

  public void arrive() {
    if (gone) {
      return;
    }
    int rush = dice.chance(0.03) ? dice.between(2, 30) : 1;
    for (int i = 0; i < rush && !offices.isEmpty(); i++) {
      act(dice.chance(0.5) ? offices.getFirst() : dice.pick(offices));
    }
    long lull = dice.chance(0.005) ? dice.scaled(millis(100), millis(2000)) : 0;
    internet.scheduler().after(lull + dice.between(0, 2 * gapNanos), this::arrive);
  }

  /** Nobody new comes, but those who are waiting keep trying. */
  public void leave() {
    gone = true;
  }

  public void comeBack() {
    gone = false;
    arrive();
  }

  public List<Errand> waiting() {
    return persistent.stream().filter(errand -> errand.outcome().isEmpty()).toList();
  }

  private void act(BoxOffice office) {
    ShowHistory show = office.show();
    if (dice.chance(holdShare)) {
      hold(office);
      return;
    }
    switch (dice.below(12)) {
      case 0, 1, 2 -> release(office);
      case 3, 4 -> once(office.readHold(recentHold(show)));
      case 5, 6 -> once(office.readSeat(dice.below(show.seats())));
      case 7 -> once(office.readCounts());
      case 8 -> once(office.readPage(dice.between(0, show.newest()), dice.between(1, 8)));
      case 9 -> once(dice.pick(accounts).read());
      default -> repeat();
    }
  }

  private void hold(BoxOffice office) {
    String card =
        dice.chance(0.1)
            ? Provider.UNDECIDED
            : dice.chance(0.4) ? Provider.DECLINED : Provider.APPROVED;
    // The last seat is kept for the check that ends the simulation.
    List<Integer> seats =
        IntStream.range(0, dice.between(1, 3))
            .mapToObj(_ -> dice.below(office.show().seats() - 1))
            .distinct()
            .toList();
    boolean keyed = dice.chance(0.8);
    String account = dice.chance(0.7) ? dice.pick(accounts).id() : null;
    Errand errand = office.hold(card + ++buyers, seats, account, keyed);
    if (keyed) {
      persistent.add(errand.persist());
    } else {
      once(errand);
    }
  }

  private void release(BoxOffice office) {
    List<String> holds = office.show().holdIds();
    if (!holds.isEmpty()) {
      String hold = dice.chance(0.3) ? holds.getLast() : dice.pick(holds);
      if (!office.isReleased(hold)) {
        persistent.add(office.release(hold).persist());
      }
    }
  }

  private void repeat() {
    if (persistent.isEmpty()) {
      return;
    }
    Errand errand = dice.pick(persistent);
    if (dice.chance(0.2)) {
      errand.misuseKey();
    } else {
      once(errand);
    }
  }

  /** Sometimes one that may not exist yet, since "not found" is an answer that can be stale too. */
  private String recentHold(ShowHistory show) {
    List<String> holds = show.holdIds();
    return holds.isEmpty() || dice.chance(0.3)
        ? "h" + (show.newest() + 1)
        : holds.get(holds.size() - (int) dice.scaled(1, holds.size()));
  }

  private void once(Errand errand) {
    errand.sendTo(internet.anyMachine());
  }
}
