package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One object's invocations that wait at this node for a credit, oldest first.
 *
 * <p>An answer gives its credit back, and one more if the owner's limit allows. So the owner is
 * sent what it finishes, and next to nothing while it is silent. Waiting costs no CPU, whereas a
 * refusal does, and sheds nothing if its client comes back. So an invocation is refused only once
 * it has waited for a second in a line that gains no ground, or else for half of its deadline.
 */
final class Line {
  /** While nothing is under way, so many arrivals earn a credit, to see if the owner has room. */
  private static final int ARRIVALS_PER_TRIAL = 32;

  private static final int TRIALS_MAX = 16;

  /** For so many round trips after a refusal, an answer earns only this part of a credit more. */
  private static final int CAUTIOUS_ROUND_TRIPS = 4;

  private static final double CAUTIOUS_GAIN = 0.125;

  private static final int REVIEWS_PER_BURST = 4;

  /** A line gains ground if its arrivals are under this part of its answers. */
  private static final double GAINING = 0.95;

  private final Limits limits;
  private final Consumer<PendingInvocation> onward;
  private final BiConsumer<PendingInvocation, Outcome> finish;
  private final ArrayDeque<PendingInvocation> waiting = new ArrayDeque<>();

  /** Negative while more are under way than the owner now wants. */
  private double credits;

  private int underWay;

  /** Whether it has refused one since it was last empty. It is then kept short until it is. */
  private boolean sheds;

  private int answersUntilDoubling;
  private long neededAtNanos;

  /** Answers come in clumps, so a gain counts only if it leaves less demand than the last did. */
  private int demandToBeat = Integer.MAX_VALUE;

  private int arrivalsSinceReview;
  private int answersSinceReview;
  private long reviewedAtNanos;
  private long heardAtNanos;
  private long heardSinceNanos;
  private long patientUntilNanos;

  /**
   * @param underWay how many of the object's invocations have been passed on already
   * @param patientUntilNanos until when it counts as gaining ground
   */
  Line(
      Limits limits,
      Consumer<PendingInvocation> onward,
      BiConsumer<PendingInvocation, Outcome> finish,
      int underWay,
      int credits,
      long patientUntilNanos,
      long nowNanos) {
    this.limits = limits;
    this.onward = onward;
    this.finish = finish;
    this.underWay = underWay;
    this.credits = credits;
    this.patientUntilNanos = patientUntilNanos;
    reviewedAtNanos = nowNanos;
    neededAtNanos = nowNanos;
    heardAtNanos = nowNanos - limits.burstNanos();
  }

  /** Passes an invocation on, or keeps it for a {@link #drain}, and says whether it was kept. */
  boolean add(PendingInvocation invocation) {
    arrivalsSinceReview++;
    credits += underWay == 0 && credits < TRIALS_MAX ? 1.0 / ARRIVALS_PER_TRIAL : 0;
    boolean waits = credits < 1 || !waiting.isEmpty();
    if (waits) {
      waiting.add(invocation);
    } else {
      pass(invocation);
    }
    return waits;
  }

  /** Returns how many are under way or waiting. */
  int demand() {
    return underWay + waiting.size();
  }

  /** The owner has answered, and wants at most {@code limit} under way. 0 is no limit. */
  void onAnswered(int limit, long nowNanos) {
    underWay--;
    onHeard(nowNanos);
    answersSinceReview++;
    answersUntilDoubling = Math.max(0, answersUntilDoubling - 1);
    credits = Math.max(0, credits) + 1 + (answersUntilDoubling > 0 ? CAUTIOUS_GAIN : 1);
    if (limit > 0) {
      credits = Math.min(credits, limit - underWay);
      neededAtNanos = nowNanos;
    }
  }

  /** The owner has had no room for one, which costs its credit. */
  void onRefused(long nowNanos) {
    underWay--;
    onHeard(nowNanos);
    neededAtNanos = nowNanos;
    credits = Math.max(0, credits);
    answersUntilDoubling = (int) (CAUTIOUS_ROUND_TRIPS * (Math.max(1, credits) + underWay));
  }

  /** One has ended in a way that says nothing of the owner's room. */
  void onWithdrawn() {
    underWay--;
    credits++;
  }

  /** Passes on or ends those that need wait no longer, and returns whether the line is over. */
  boolean drain(long nowNanos) {
    if (nowNanos - reviewedAtNanos >= limits.burstNanos() / REVIEWS_PER_BURST) {
      review(nowNanos);
    }
    // Whoever is told an outcome may add another invocation at once.
    for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
      PendingInvocation oldest = waiting.element();
      long waitedNanos = nowNanos - oldest.startedAtNanos;
      if (oldest.cancelled) {
        finish.accept(waiting.remove(), new Refused(Refusal.CANCELLED));
      } else if (waitedNanos >= limits.deadlineNanos()) {
        finish.accept(waiting.remove(), Miss.UNKNOWN);
      } else if (credits >= 1) {
        pass(waiting.remove());
      } else if (waitedNanos >= waitNanosMax(nowNanos)) {
        sheds = true;
        finish.accept(waiting.remove(), new Refused(Refusal.THROTTLED));
      } else {
        neededAtNanos = nowNanos;
        break;
      }
    }
    sheds &= !waiting.isEmpty();
    return waiting.isEmpty() && nowNanos - neededAtNanos >= limits.burstNanos();
  }

  /** Begins again with a new owner. Each of its answers earns two credits until it sets a limit. */
  void restart(long newPatientUntilNanos, long nowNanos) {
    credits = Math.max(0, TRIALS_MAX - underWay);
    sheds = false;
    answersUntilDoubling = 0;
    patientUntilNanos = newPatientUntilNanos;
    neededAtNanos = nowNanos;
    heardAtNanos = nowNanos - limits.burstNanos();
  }

  /** An owner that says nothing is not overloaded, nor one that has only just begun again. */
  private boolean isWaking(long nowNanos) {
    return isSilent(nowNanos) || nowNanos - heardSinceNanos < limits.burstNanos();
  }

  private long waitNanosMax(long nowNanos) {
    if (isWaking(nowNanos)) {
      return limits.deadlineNanos();
    }
    return nowNanos - patientUntilNanos < 0 ? limits.deadlineNanos() / 2 : limits.burstNanos();
  }

  private void review(long nowNanos) {
    PendingInvocation oldest = waiting.peek();
    if (oldest == null
        || nowNanos - oldest.startedAtNanos < limits.burstNanos() / 2
        || isWaking(nowNanos)) {
      demandToBeat = Integer.MAX_VALUE;
    }
    if (!sheds && arrivalsSinceReview < GAINING * answersSinceReview && demand() < demandToBeat) {
      demandToBeat = demand();
      // Twice as long, since other nodes' bursts may be served between two of this one's.
      patientUntilNanos =
          nowNanos + Math.max(patientUntilNanos - nowNanos, 2 * limits.burstNanos());
    }
    // One more finds out whether the owner has room again, or is stuck and will say so.
    if (isSilent(nowNanos) || (credits >= 0 && heardAtNanos - reviewedAtNanos <= 0)) {
      credits = Math.max(credits, 1);
    }
    arrivalsSinceReview = 0;
    answersSinceReview = 0;
    reviewedAtNanos = nowNanos;
  }

  private void onHeard(long nowNanos) {
    heardSinceNanos = isSilent(nowNanos) ? nowNanos : heardSinceNanos;
    heardAtNanos = nowNanos;
  }

  private boolean isSilent(long nowNanos) {
    return nowNanos - heardAtNanos >= limits.burstNanos();
  }

  private void pass(PendingInvocation invocation) {
    credits--;
    underWay++;
    onward.accept(invocation);
  }
}
