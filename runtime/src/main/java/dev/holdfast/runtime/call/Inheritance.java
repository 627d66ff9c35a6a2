package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a new owner learns, before it serves a shard, of the calls that earlier owners left open or
 * parked. All of them are in doubt, but for those to a retired destination.
 */
public final class Inheritance {
  private final Set<String> declared;
  private final Set<String> retired;
  private final Doubts doubts = new Doubts();
  private final ForeignCalls foreign = new ForeignCalls();
  private final Map<OutboxName, Long> sizes = new LinkedHashMap<>();
  private long lastMadeAtMillis;

  private Inheritance(Blueprint application) {
    declared =
        application.destinations().stream().map(Destination::name).collect(Collectors.toSet());
    retired = application.retired();
  }

  /** On a worker: passes once over the shard's open calls and parked answers. */
  public static Inheritance read(ShardStore store, Head head, Blueprint application) {
    var found = new Inheritance(application);
    Key from = Layout.CALLS;
    for (Key described : head.prefixesUnder(Layout.CALLS)) {
      // Below an outbox's floor there are only tombstones, which are slow to pass.
      if (described.equals(OutboxName.ofRow(described).prefix())) {
        store.scan(from, described, found::add);
        from = PagedIndex.floorOf(head, described);
      }
    }
    store.scan(from, Layout.CALLS.end(), found::add);
    ParkedAnswers.forEach(store, found::doubt);
    return found;
  }

  boolean isRetired(OutboxName outbox) {
    return !declared.contains(outbox.destination()) && retired.contains(outbox.destination());
  }

  Doubts doubts() {
    return doubts;
  }

  ForeignCalls foreign() {
    return foreign;
  }

  /** Returns the number of calls in each outbox that has any. */
  Map<OutboxName, Long> sizes() {
    return sizes;
  }

  long lastMadeAtMillis() {
    return lastMadeAtMillis;
  }

  private boolean add(Key row, byte[] value) {
    OutboxName outbox = OutboxName.ofRow(row);
    sizes.merge(outbox, 1L, Long::sum);
    if (!isRetired(outbox)) {
      StoredCall call = StoredCall.decode(value);
      doubt(call);
      if (!declared.contains(outbox.destination())) {
        foreign.add(row, call);
      }
    }
    return true;
  }

  private void doubt(StoredCall call) {
    doubts.add(call);
    lastMadeAtMillis = Math.max(lastMadeAtMillis, call.madeAtMillis());
  }
}
