package dev.holdfast.runtime.node.inspect;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.queue.WakeRows;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.work.call.OpenCalls;
import dev.holdfast.runtime.work.message.OpenMessages;
import dev.holdfast.runtime.work.timer.OpenTimers;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object's timers, its messages, or its calls of one kind.
 *
 * @param count how many there are
 * @param items a page of them: timers by name, and of the others first those that have failed
 * @param next after what the next page begins, or null if there is none
 */
public record OpenWork(String kind, long count, List<OpenItem> items, @Nullable String next) {
  /** Goes before a kind to name it in a {@link StateQuery}. No author's cell or map begins so. */
  public static final String MARK = "#";

  /** Where an item is: in which of its lane's listed tables, and under which key. */
  record Place(int table, Key key) {
    static Place parse(String text) {
      if (!text.matches("[01][0-9a-f]{0,8192}") || text.length() % 2 == 0) {
        throw new IllegalArgumentException("Begin after what the last page gave.");
      }
      return new Place(text.charAt(0) - '0', new Key(HexFormat.of().parseHex(text.substring(1))));
    }

    String text() {
      return table + HexFormat.of().formatHex(key.bytes());
    }
  }

  private record Found(int table, Index.Row row) {}

  /** On a worker. */
  static List<OpenWork> of(StateQuery query, ShardStore store) {
    return WakeRows.lanesOf(store, query.object()).stream()
        .filter(lane -> query.name().isEmpty() || query.name().equals(MARK + kindOf(lane)))
        .map(lane -> pageOf(lane, query))
        .toList();
  }

  private static OpenWork pageOf(Lane lane, StateQuery query) {
    boolean hasTimers = lane.kind() == Lane.Kind.TIMERS;
    List<Lane.Table> tables =
        hasTimers ? List.of(Lane.Table.ENTRIES) : List.of(Lane.Table.ASIDE, Lane.Table.READY);
    Place after = query.after() == null ? null : Place.parse(query.after());
    var found = new ArrayList<Found>();
    boolean goesOn = false;
    for (int at = after == null ? 0 : after.table; at < tables.size() && !goesOn; at++) {
      Index table = lane.table(tables.get(at));
      Key from = after != null && at == after.table ? after.key.successor() : Index.START;
      int room = query.limit() - found.size();
      // A scan also stops at a bound in bytes.
      for (Index.Row row : room == 0 ? List.<Index.Row>of() : table.scan(from, room)) {
        found.add(new Found(at, row));
        from = row.key().successor();
      }
      goesOn = !table.scan(from, 1).isEmpty();
    }
    Found last = goesOn ? found.getLast() : null;
    return new OpenWork(
        kindOf(lane),
        hasTimers ? lane.table(Lane.Table.ENTRIES).size() : lane.items(),
        found.stream()
            .flatMap(it ->
                Stream.ofNullable(describe(query.object(), lane, tables.get(it.table), it.row)))
            .toList(),
        last == null ? null : new Place(last.table, last.row.key()).text());
  }

  private static String kindOf(Lane lane) {
    return switch (lane.kind()) {
      case TIMERS -> "timers";
      case CALLS -> "calls " + lane.name();
      case MESSAGES -> "messages";
    };
  }

  private static @Nullable OpenItem describe(
      ObjectAddress object, Lane lane, Lane.Table table, Index.Row row) {
    return switch (lane.kind()) {
      case TIMERS -> OpenTimers.describe(lane, row);
      case CALLS -> OpenCalls.describe(lane, row);
      case MESSAGES -> OpenMessages.describe(object, table, row);
    };
  }
}
