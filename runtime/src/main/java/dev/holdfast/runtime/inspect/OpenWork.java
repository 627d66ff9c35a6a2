package dev.holdfast.runtime.inspect;

import dev.holdfast.runtime.call.OpenCalls;
import dev.holdfast.runtime.message.OpenMessages;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.timer.OpenTimers;
import java.util.List;

/**
 * An object's timers, its messages, or its calls of one kind.
 *
 * @param count how many there are
 * @param items the first of them
 */
public record OpenWork(String kind, long count, List<OpenItem> items) {

  /** On a worker. */
  static List<OpenWork> of(ObjectAddress object, ShardStore store, int limit) {
    return WakeRows.lanesOf(store, object).stream().map(lane -> of(object, lane, limit)).toList();
  }

  private static OpenWork of(ObjectAddress object, Lane lane, int limit) {
    return switch (lane.kind()) {
      case TIMERS ->
          new OpenWork("timers", lane.table(Lane.Table.ENTRIES).size(), OpenTimers.of(lane, limit));
      case CALLS -> new OpenWork("calls " + lane.name(), lane.items(), OpenCalls.of(lane, limit));
      case MESSAGES -> new OpenWork("messages", lane.items(), OpenMessages.of(object, lane, limit));
    };
  }
}
