package dev.holdfast.runtime.work.timer;

import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.parking.Notice;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Times the retries of one object's timers. A timer that threw moves to the time of its retry, so
 * that it holds up no other. For A3 it is still as late as ever, so this keeps the times for which
 * such timers were set.
 *
 * <p>Only the time of the last retry is stored. A later activation takes every retry until then for
 * overdue.
 *
 * <p>E7: if that time is further ahead than any back-off, a clock has been set back, and each retry
 * goes back to the time for which its timer was set. Requests would otherwise wait for it, or pass
 * it, until the wrong time had come. It cannot simply be due at once: it may have fired only
 * because that clock was ahead.
 */
final class Retries {
  /** From this format on, a retry keeps the time for which its timer was set. */
  private static final int FIRST_FORMAT = 12;

  private static final long FIRST_MILLIS = 100;
  private static final long LONGEST_MILLIS =
      FIRST_MILLIS << (Notice.Kind.TIMER.throwsUntilParked() - 2);

  /**
   * While the object has a parked timer, all of another's tries fit in before a request must wait
   * for it. A stream of timers that always throw would otherwise keep the object shut.
   */
  private static final long HURRIED_FIRST_MILLIS = 5;

  private static final int REVIEWED_AT_ONCE_MAX = 256;

  /** Timers that have failed as often, and are due at about the same time, count as one. */
  private record Cohort(int failures, long dueByMillis) {
    static Cohort of(Schedule.Entry timer) {
      long dueByMillis = Math.ceilDiv(timer.dueMillis(), FIRST_MILLIS) * FIRST_MILLIS;
      return new Cohort(timer.failures(), dueByMillis);
    }
  }

  private final Lane lane;
  private final Map<Cohort, Long> promisedMillis = new HashMap<>();

  /** The last timer that {@link #bringSomeBack} has looked at, while it has more to do. */
  private Schedule.@Nullable Entry reviewed;

  Retries(Lane lane) {
    this.lane = lane;
    long lastMillis = lane.get(Lane.Figure.LATEST_RETRY_MILLIS);
    if (lastMillis != 0) {
      promisedMillis.put(new Cohort(0, lastMillis), overdueBefore(lastMillis));
    }
  }

  /** Returns what takes the place of a timer that has just thrown. */
  Schedule.Entry after(Schedule.Entry timer, long nowMillis, int format) {
    long firstMillis =
        lane.table(Lane.Table.PARKED).isEmpty() ? FIRST_MILLIS : HURRIED_FIRST_MILLIS;
    long dueMillis = nowMillis + (firstMillis << timer.failures());
    long setForMillis = timer.failures() == 0 ? timer.dueMillis() : timer.setForMillis();
    var retry = timer.at(dueMillis, timer.failures() + 1, format < FIRST_FORMAT ? 0 : setForMillis);
    promisedMillis.merge(Cohort.of(retry), asPromised(timer).dueMillis(), Math::min);
    lane.set(
        Lane.Figure.LATEST_RETRY_MILLIS,
        Math.max(dueMillis, lane.get(Lane.Figure.LATEST_RETRY_MILLIS)));
    return retry;
  }

  boolean areAhead(long nowMillis) {
    return lane.get(Lane.Figure.LATEST_RETRY_MILLIS) - nowMillis
        > LONGEST_MILLIS + TimerLane.SLACK_MILLIS;
  }

  /** Within a turn, for as long as they {@link #areAhead}. */
  void bringSomeBack(long nowMillis, QueueSet queues) {
    var schedule = new Schedule(lane);
    List<Schedule.Entry> page =
        schedule.waitingAfter(reviewed, nowMillis + 1, REVIEWED_AT_ONCE_MAX);
    queues.onUndo(() -> reviewed = null);
    for (Schedule.Entry timer : page) {
      long millis = timer.setForMillis();
      if (millis > nowMillis) {
        schedule.replace(timer, timer.at(millis, 0, 0));
      } else if (millis != 0) {
        schedule.replace(timer, timer.at(nowMillis, timer.failures(), millis));
      }
    }
    boolean hasMore =
        page.size() == REVIEWED_AT_ONCE_MAX
            && page.getLast().dueMillis() <= lane.get(Lane.Figure.LATEST_RETRY_MILLIS);
    reviewed = hasMore ? page.getLast() : null;
    if (!hasMore) {
      long lastMillis = nowMillis + LONGEST_MILLIS;
      lane.set(Lane.Figure.LATEST_RETRY_MILLIS, lastMillis);
      promisedMillis.clear();
      promisedMillis.put(new Cohort(0, lastMillis), overdueBefore(lastMillis));
    }
  }

  /** Returns a timer that is due, at the time for which it was set or an earlier one. */
  Schedule.Entry asPromised(Schedule.Entry timer) {
    if (timer.failures() == 0) {
      return timer;
    }
    long millis = promisedMillis.getOrDefault(Cohort.of(timer), overdueBefore(timer.dueMillis()));
    return timer.at(millis, timer.failures(), timer.setForMillis());
  }

  /** Returns a time before which no timer was set to fire, given one before which none is due. */
  long firstPromisedMillis(long firstDueMillis) {
    if (!promisedMillis.isEmpty()) {
      promisedMillis.keySet().removeIf(cohort -> cohort.dueByMillis < firstDueMillis);
    }
    return promisedMillis.isEmpty()
        ? firstDueMillis
        : Math.min(firstDueMillis, Collections.min(promisedMillis.values()));
  }

  /** Returns a time that was already overdue when this retry was made. */
  private static long overdueBefore(long retryMillis) {
    return Math.max(0, retryMillis - LONGEST_MILLIS - TimerLane.SLACK_MILLIS);
  }
}
