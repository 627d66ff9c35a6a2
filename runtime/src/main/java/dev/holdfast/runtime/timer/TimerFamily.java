package dev.holdfast.runtime.timer;

import dev.holdfast.api.Timers;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.timer.TimerId.Setting;
import dev.holdfast.runtime.turn.Turn;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What turns do with the timers of one object that share a handler. */
final class TimerFamily implements Timers {
  private static final byte[] NOTHING = {};
  private static final long FIRST_RETRY_MILLIS = 100;
  private static final long LONGEST_RETRY_MILLIS = 60_000;

  private final Turn turn;
  private final PagedIndex<?> index;
  private final String family;
  private final Key settings;
  private final byte[] ownerAndFamily;

  record Handler(Consumer<String> body) {}

  TimerFamily(Turn turn, PagedIndex<?> index, String family) {
    this.turn = turn;
    this.index = index;
    this.family = family;
    settings = turn.life().prefixOf(Layout.Part.TIMER).name(family);
    ownerAndFamily = TimerId.ownerAndFamily(turn.address(), family);
  }

  @Override
  public void set(String name, Duration delay) {
    // Rounded up, and one more, since the turn began up to a millisecond after its clock says.
    long millis = delay.isPositive() ? delay.plusNanos(1_999_999).toMillis() : 0;
    schedule(name, new Setting(Math.addExact(turn.wallMillis(), millis), 0));
  }

  @Override
  public void cancel(String name) {
    turn.state().requireWritable();
    Key settingKey = settingKey(name);
    byte[] stored = turn.state().get(settingKey);
    if (stored != null) {
      turn.state().write(settingKey, null);
      writeRow(name, Setting.decode(stored).dueMillis(), null);
    }
  }

  /** Takes a row out of the index, and runs the handler unless the timer has changed since. */
  void fire(String name, long dueMillis) {
    writeRow(name, dueMillis, null);
    if (settingIfDue(name, dueMillis) != null) {
      turn.state().write(settingKey(name), null);
      turn.instance().handler(Handler.class, family).body.accept(name);
    }
  }

  /** Moves a timer whose handler threw to a later time, out of the way of the others. */
  void postpone(String name, long dueMillis) {
    Setting setting = settingIfDue(name, dueMillis);
    writeRow(name, dueMillis, null);
    if (setting != null) {
      int doublings = Math.min(setting.failures(), 16);
      long delay = Math.min(LONGEST_RETRY_MILLIS, FIRST_RETRY_MILLIS << doublings);
      turn.state().write(settingKey(name), null);
      schedule(name, new Setting(turn.wallMillis() + delay, doublings + 1));
    }
  }

  private void schedule(String name, Setting setting) {
    Key settingKey = settingKey(name);
    // Most names are new, so a read of the store would be wasted. A row that this misses does no
    // harm: when it comes due it no longer matches the setting, and is only deleted.
    byte[] replaced = turn.state().peek(settingKey);
    if (replaced != null) {
      writeRow(name, Setting.decode(replaced).dueMillis(), null);
    }
    turn.state().write(settingKey, setting.encode());
    writeRow(name, setting.dueMillis(), NOTHING);
  }

  private @Nullable Setting settingIfDue(String name, long dueMillis) {
    byte[] stored = turn.state().get(settingKey(name));
    Setting setting = stored == null ? null : Setting.decode(stored);
    return setting != null && setting.dueMillis() == dueMillis ? setting : null;
  }

  private void writeRow(String name, long dueMillis, byte @Nullable [] value) {
    Key key = TimerId.rowKey(dueMillis, ownerAndFamily, name);
    turn.state().writeUnread(key, value);
    turn.emit(index.changed(key, value));
  }

  private Key settingKey(String name) {
    return settings.text(name);
  }
}
