package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.queue.Schedule;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Lists an object's timers for an operator. */
public final class OpenTimers {
  private OpenTimers() {}

  /** Returns the first by name. */
  public static List<OpenItem> of(Lane lane, int limit) {
    return lane.table(Lane.Table.ENTRIES).scan(Index.START, limit).stream()
        .flatMap(row -> Stream.ofNullable(new Schedule(lane).find(row.key())))
        .map(OpenTimers::describe)
        .toList();
  }

  private static OpenItem describe(Schedule.Entry entry) {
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
