package dev.holdfast.runtime.work.timer;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.work.message.ShardMessages;
import java.util.function.BiConsumer;

/** The turn of a timer that is due. */
record Firing(Schedule.Entry timer, ShardTimers shard) implements Event {
  private static final long SHORT_REST_MILLIS = 200;

  @Override
  public void run(Turn turn) {
    if (ShardMessages.isResting(turn)) {
      postpone(turn);
      return;
    }
    ifStillSet(
        turn,
        (lane, current) -> {
          // The clock may just have been set back, or the object resumed.
          if (current.dueMillis() <= turn.wallMillis() && !lane.isHeld()) {
            shard.countDue();
            lane.fireOrBlock(current);
          }
        });
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    if (timer.failures() + 1 >= Notice.Kind.TIMER.throwsUntilParked()) {
      park(turn, failure.getMessage());
    } else {
      ifStillSet(turn, TimerLane::retryLater);
    }
  }

  @Override
  public Label label() {
    return TimerId.of(timer.name()).label(timer.dueMillis());
  }

  /**
   * An earlier owner whose clock was ahead may have, but a later one will know it to be overdue.
   */
  @Override
  public boolean mayHaveRun() {
    return timer.dueMillis() <= shard.openedAtMillis();
  }

  @Override
  public void park(Turn turn, String reason) {
    ifStillSet(
        turn,
        (lane, current) -> {
          lane.schedule().replace(current, current.parked());
          TimerId.of(current.name()).notice(current.dueMillis(), reason).save(turn);
        });
  }

  @Override
  public void postpone(Turn turn) {
    TimerLane.of(turn).restUntil(turn.wallMillis() + SHORT_REST_MILLIS);
  }

  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    TimerLane.of(turn).restUntil(shard.nextTryMillis(turn.wallMillis()));
  }

  private void ifStillSet(Turn turn, BiConsumer<TimerLane, Schedule.Entry> action) {
    TimerLane lane = TimerLane.of(turn);
    Schedule.Entry current = lane.schedule().find(timer.name());
    if (current != null
        && current.state() == timer.state()
        && current.dueMillis() == timer.dueMillis()) {
      action.accept(lane, current);
    }
  }
}
