package dev.holdfast.runtime.work.timer;

import dev.holdfast.api.Call;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.state.Key;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an author does with the timers of one object that share a handler. */
final class TimerFamily implements Timers {
  private final Turn turn;
  private final Key prefix;
  private @Nullable TimerLane lane;

  record Handler(Consumer<String> body) {}

  TimerFamily(Turn turn, String family) {
    this.turn = turn;
    prefix = TimerId.prefixOf(family);
  }

  @Override
  public void set(String name, Duration delay) {
    turn.state().requireWritable();
    set(prefix.text(name), dueAfter(delay), null);
  }

  @Override
  public void set(String name, Duration delay, List<Call> guarded) {
    turn.state().requireWritable();
    var queues = ObjectQueues.of(turn);
    var call = queues.callOfTurn;
    if (call != null && guarded.size() == 1 && call.number().equals(queues.numberOf(guarded.get(0)))) {
      call.timer = prefix.text(name);
      call.timerDueMillis = dueAfter(delay);
      queues.onTimeOutSet(call.timerDueMillis - turn.wallMillis());
      return;
    }
    set(prefix.text(name), dueAfter(delay), Guards.Named.of(guarded, ObjectQueues.of(turn)));
  }

  private void set(Key name, long dueMillis, Guards.@Nullable Named guarded) {
    turn.state().runEngine(() -> lane().set(name, dueMillis, guarded));
  }

  @Override
  public void cancel(String name) {
    turn.state().requireWritable();
    Key key = prefix.text(name);
    var call = ObjectQueues.of(turn).callOfTurn;
    if (call != null && key.equals(call.timer)) {
      return;
    }
    turn.state().runEngine(() -> lane().cancel(key));
  }

  private TimerLane lane() {
    if (lane == null) {
      lane = TimerLane.of(turn);
    }
    return lane;
  }

  private long dueAfter(Duration delay) {
    // Rounded up, and one more, since the turn began up to a millisecond after its clock says.
    long millis = delay.isPositive() ? delay.plusNanos(1_999_999).toMillis() : 0;
    return Math.addExact(turn.wallMillis(), millis);
  }
}
