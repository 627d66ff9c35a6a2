package dev.holdfast.larkfield;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.ReadOnlyMap;
import dev.holdfast.api.Reply;
import java.util.function.Function;

/** Answers with a page of a map. A long one is made after its turn, so that nobody waits for it. */
final class Listings {
  private static final int ROWS_WITHIN_TURN_MAX = 50;

  private Listings() {}

  static <K, V> Reply reply(
      OrderedMap<K, V> map, long rows, Function<ReadOnlyMap<K, V>, Object> page) {
    if (rows <= ROWS_WITHIN_TURN_MAX) {
      return Reply.ok(page.apply(map));
    }
    ReadOnlyMap<K, V> snapshot = map.snapshot();
    return Reply.later(() -> page.apply(snapshot));
  }
}
