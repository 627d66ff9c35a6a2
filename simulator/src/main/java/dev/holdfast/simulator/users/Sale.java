package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * An open-loop load on one show: buyers arrive at a set rate, however many are still waiting. Each
 * wants a seat of their own, and comes back after a refusal or a time-out until they have it.
 */
public final class Sale {
  private static final long TIMEOUT = seconds(2);
  private static final long BACKOFF_MIN = millis(10);
  private static final long BACKOFF_MAX = seconds(1);

  private final BoxOffice office;
  private final Scheduler scheduler;
  private final Dice dice;

  /** The oldest first. */
  private final SequencedSet<Buyer> waiting = new LinkedHashSet<>();

  private long gapNanos;
  private boolean open;
  private int buyers;

  public Sale(BoxOffice office, Internet internet, Dice dice) {
    this.office = office;
    this.scheduler = internet.scheduler();
    this.dice = dice;
  }

  /** Opens the sale, or changes its rate. */
  public void setRate(double buyersPerSecond) {
    gapNanos = (long) (seconds(1) / buyersPerSecond);
    if (!open) {
      open = true;
      arrive();
    }
  }

  /** Nobody new comes, but those who are waiting keep trying. */
  public void close() {
    open = false;
  }

  public int waiting() {
    return waiting.size();
  }

  /** Returns for how long the oldest of the waiting buyers has waited. */
  public long longestWaitNanos() {
    return waiting.isEmpty() ? 0 : scheduler.now() - waiting.getFirst().arrivedAt;
  }

  private void arrive() {
    if (open) {
      int seat = buyers++;
      var buyer = new Buyer(office.hold(Provider.APPROVED + "s" + seat, List.of(seat), null, true));
      waiting.add(buyer);
      buyer.ask();
      scheduler.after(dice.between(0, 2 * gapNanos), this::arrive);
    }
  }

  private final class Buyer {
    private final Errand hold;
    private final long arrivedAt = scheduler.now();
    private long backoff = BACKOFF_MIN;
    private int attempts;

    Buyer(Errand hold) {
      this.hold = hold;
    }

    void ask() {
      int attempt = ++attempts;
      askAgainAfter(TIMEOUT, attempt);
      hold.attempt(answer -> {
        if (answer.isDefinite()) {
          waiting.remove(this);
        } else {
          askAgainAfter(dice.between(backoff, 2 * backoff), attempt);
          backoff = Math.min(2 * backoff, BACKOFF_MAX / 2);
        }
      });
    }

    private void askAgainAfter(long delay, int attempt) {
      scheduler.after(
          delay,
          () -> {
            if (attempt == attempts && waiting.contains(this)) {
              ask();
            }
          });
    }
  }
}
