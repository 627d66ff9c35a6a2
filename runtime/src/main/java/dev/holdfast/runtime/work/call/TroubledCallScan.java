package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.queue.CallId;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a shard's calls that are failing or in doubt, as far as its store has them. It may block.
 */
final class TroubledCallScan {
  private static final int LISTED_PER_KIND_MAX = 100;

  private final long ownership;
  private final long nowMillis;
  private final Map<SendBudget, Kind> kinds = new LinkedHashMap<>();

  /** Those in doubt come first, since timers may be waiting for them. */
  private record Kind(List<TroubledCall> inDoubt, List<TroubledCall> failing) {
    Stream<TroubledCall> first() {
      return Stream.concat(inDoubt.stream(), failing.stream()).limit(LISTED_PER_KIND_MAX);
    }
  }

  TroubledCallScan(long ownership, long nowMillis) {
    this.ownership = ownership;
    this.nowMillis = nowMillis;
  }

  void add(ObjectAddress object, Lane lane, SendBudget sendBudget) {
    Kind kind =
        kinds.computeIfAbsent(sendBudget, _ -> new Kind(new ArrayList<>(), new ArrayList<>()));
    List<TroubledCall> mostWanted = lane.inDoubt() > 0 ? kind.inDoubt : kind.failing;
    if (mostWanted.size() >= LISTED_PER_KIND_MAX) {
      return;
    }
    for (Key key : candidatesOf(lane)) {
      TroubledCall call = describe(object, lane, sendBudget, key);
      if (call != null) {
        (call.doubt().isEmpty() ? kind.failing : kind.inDoubt).add(call);
      }
    }
  }

  static String lackOf(SendBudget unknown) {
    return "this jar has no destination called " + unknown.destination();
  }

  List<TroubledCall> list() {
    return kinds.values().stream().flatMap(Kind::first).toList();
  }

  private static Set<Key> candidatesOf(Lane lane) {
    var keys = new TreeSet<Key>();
    addNumbers(lane, Lane.Table.READY, 0, keys);
    addNumbers(lane, Lane.Table.ASIDE, 0, keys);
    addNumbers(lane, Lane.Table.WAITING, 1, keys);
    addNumbers(lane, Lane.Table.DOUBTS, 2, keys);
    return keys;
  }

  /** Each of the table's keys has so many other numbers before that of a call. */
  private static void addNumbers(Lane lane, Lane.Table table, int others, Set<Key> into) {
    for (Index.Row row : lane.table(table).scan(Index.START, LISTED_PER_KIND_MAX)) {
      var in = new Decoder(row.key().bytes());
      for (int i = 0; i < others; i++) {
        Key.readNumber(in);
      }
      into.add(ItemNumber.read(in).toKey());
    }
  }

  /** Returns null for a call that is in no trouble, or is parked, or has just ended. */
  private @Nullable TroubledCall describe(
      ObjectAddress object, Lane lane, SendBudget sendBudget, Key key) {
    Schedule.Entry entry = new Schedule(lane).find(key);
    byte[] value = lane.table(entry == null ? Lane.Table.READY : Lane.Table.ASIDE).get(key);
    if (value == null || (entry != null && entry.isParked())) {
      return null;
    }
    StoredCall call = StoredCall.decode(value);
    ItemNumber number = ItemNumber.read(new Decoder(key.bytes()));
    Doubt doubt = Doubts.of(lane, number, call, ownership);
    if (entry == null && doubt == null) {
      return null;
    }
    String destination = sendBudget.destination();
    return new TroubledCall(
        object,
        new CallId(destination, call.series(), number).toString(),
        destination,
        call.briefPath(),
        call.idempotencyKey(),
        call.madeAtMillis() == 0 ? -1 : Math.max(0, nowMillis - call.madeAtMillis()),
        entry == null ? 0 : entry.failures(),
        sendBudget.status() == SendBudget.Status.OPEN
            ? Trouble.of(entry).lastFailure()
            : lackOf(sendBudget),
        doubt == null ? "" : doubt.words());
  }
}
