package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.index.Row;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.Label;
import dev.holdfast.runtime.turn.Output;
import dev.holdfast.runtime.turn.Turn;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A timer's row in memory: not yet due, or in its object's {@link Lane}. */
final class Timer extends Row implements Event {
  private static final long SHORT_REST_MILLIS = 200;
  private static final long LONG_REST_MILLIS = 2_000;

  private final ShardTimers timers;
  private final long dueMillis;

  /** Null until the timer is due. */
  private @Nullable Lane lane;

  private long deliveredAtNanos;

  Timer(ShardTimers timers, Key key, byte[] value) {
    super(key, value);
    this.timers = timers;
    dueMillis = TimerId.dueOfRow(key);
  }

  long dueMillis() {
    return dueMillis;
  }

  void deliveredAt(long nowNanos) {
    deliveredAtNanos = nowNanos;
  }

  long deliveredAtNanos() {
    return deliveredAtNanos;
  }

  @Override
  protected void loaded() {
    queueIfDue();
  }

  /** A lane that gets nowhere makes way by itself, and so knows what it still has to fire. */
  @Override
  protected boolean isStuck() {
    return false;
  }

  @Override
  protected boolean isEarly() {
    return lane == null;
  }

  void queueIfDue() {
    queueIfDue(false);
  }

  private void queueIfDue(boolean back) {
    if (lane == null && !isGone() && timers.isDue(dueMillis)) {
      lane = timers.laneOf(TimerId.ofRow(key()).object());
      lane.add(this, back);
    }
  }

  @Override
  public void run(Turn turn) {
    // If the clock has been set back, or something else must go first, the row stays, and comes due
    // again.
    Lane own = Objects.requireNonNull(lane);
    TimerId id = TimerId.ofRow(key());
    if (dueMillis > turn.wallMillis() || own.isBlocked() || timers.isHeld(turn.address())) {
      own.block();
      turn.emit(new Ending());
    } else if (id.isWakeUp()) {
      timers.waiting(turn).wake(id.name(), dueMillis);
      turn.emit(new Ending());
    } else {
      withFamily(turn, (family, name) -> family.fire(name, dueMillis));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    withFamily(turn, (family, name) -> family.failed(name, dueMillis, failure.getMessage()));
  }

  @Override
  public Label label() {
    return TimerId.ofRow(key()).label(dueMillis);
  }

  /**
   * An earlier owner whose clock was ahead may have, but a later one will know it to be overdue.
   */
  @Override
  public boolean mayHaveRun() {
    return dueMillis <= timers.openedAtMillis();
  }

  @Override
  public void park(Turn turn, String reason) {
    withFamily(turn, (family, name) -> family.park(name, dueMillis, reason));
  }

  /** A3: the row stays as it is, so requests go on waiting for it. */
  @Override
  public void postpone(Turn turn) {
    restFor(turn, SHORT_REST_MILLIS);
  }

  /** A timer that was moved would not look late to the next owner, whose requests would pass it. */
  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    restFor(turn, LONG_REST_MILLIS);
  }

  private void restFor(Turn turn, long millis) {
    Lane own = Objects.requireNonNull(lane);
    own.block();
    turn.emit(() -> {
      own.rest(Duration.ofMillis(millis < LONG_REST_MILLIS ? millis : timers.spread(millis)));
      finished(false);
    });
  }

  private void withFamily(Turn turn, BiConsumer<TimerFamily, String> action) {
    TimerId id = TimerId.ofRow(key());
    action.accept(timers.family(turn, id.family()), id.name());
    turn.emit(new Ending());
  }

  private void finished(boolean appended) {
    Lane left = Objects.requireNonNull(lane);
    lane = null;
    left.remove(this, appended);
    queueIfDue(true);
    left.fire();
  }

  private final class Ending implements Output {
    private boolean appended;

    @Override
    public void appending() {
      appended = true;
      Objects.requireNonNull(lane).onAppending();
    }

    @Override
    public void release() {
      finished(appended);
    }
  }
}
