package dev.holdfast.runtime.work.timer;

import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.queue.Schedule;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Describes an object's timers for an operator. */
public final class OpenTimers {
  private OpenTimers() {}

  /** Takes a row of {@link Lane.Table#ENTRIES}, and returns null if it has no timer. */
  public static @Nullable OpenItem describe(Lane lane, Index.Row row) {
    Schedule.Entry entry = new Schedule(lane).find(row.key());
    if (entry == null) {
      return null;
    }
    String state =
        switch (entry.state()) {
          case WAITING -> "set";
          case PARKED -> "parked";
          default -> "waits for a call in doubt";
        };
    TimerId id = TimerId.of(entry.name());
    return new OpenItem(
        id.family() + "/" + id.name(),
        state,
        Instant.ofEpochMilli(entry.dueMillis()),
        entry.failures(),
        "",
        null);
  }
}
