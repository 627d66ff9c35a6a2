package dev.holdfast.runtime.work.call;

/**
 * A7: how long a service's answers take, and how much of that is its own time. In a queue, an
 * attempt takes the longer the more are ahead of it. So a time that stays the same while those
 * double or halve is the service's own, however long it is. All times are in nanoseconds.
 */
final class AnswerTime {
  /** Times are the same within this factor. */
  private static final double SAME = 1.2;

  // Moving averages: of the time, and of the attempts that were under way as each left.
  private double usual;
  private double ahead;

  private double best;
  private double own;

  // A time that has lasted, and the fewest and the most attempts that were ahead meanwhile.
  private double steady;
  private double fewestAhead;
  private double mostAhead;

  AnswerTime(long assumed) {
    add(assumed, 0, 0, 1);
  }

  double usual() {
    return usual;
  }

  /** Returns the lowest that the usual time has been. */
  double best() {
    return best;
  }

  /** Of a slowing that may be a queue, only half of a call's allowed wait is believed. */
  double withoutQueue(long wait) {
    return Math.max(own, Math.min(usual, best + wait / 2.0));
  }

  /**
   * Returns the answers in a nanosecond if all that time is a queue, even if they come in waves.
   */
  double paceOfQueue() {
    return ahead / usual;
  }

  /** Takes the answers in a nanosecond as {@code pace}. A weight of 1 begins afresh. */
  void add(long time, int attemptsAhead, double pace, double weight) {
    usual += (time - usual) * weight;
    ahead += (attemptsAhead - ahead) * weight;
    best = weight == 1 ? usual : Math.min(best, usual);
    if (weight == 1 || usual > SAME * steady || SAME * usual < steady) {
      steady = usual;
      fewestAhead = ahead;
      mostAhead = ahead;
    }
    fewestAhead = Math.min(fewestAhead, ahead);
    mostAhead = Math.max(mostAhead, ahead);
    // A few more would not show in a long queue of others' calls, or of abandoned ones.
    if (mostAhead - fewestAhead > 1 + Math.max(fewestAhead, pace * usual / 2) / 3) {
      own = usual;
    } else if (weight == 1 || usual > SAME * own) {
      own = best;
    }
    own = Math.min(own, usual);
  }
}
