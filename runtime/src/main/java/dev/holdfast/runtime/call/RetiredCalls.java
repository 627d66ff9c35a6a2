package dev.holdfast.runtime.call;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Frees the timers that began to wait for calls before their destination was retired. No answer
 * will ever do that. The calls stay stored, in case an earlier jar comes back.
 */
final class RetiredCalls {
  private static final int CALLS_PER_STEP = 64;

  private final ObjectHost host;
  private final ShardCalls calls;
  private final Key end;

  private RetiredCalls(ObjectHost host, ShardCalls calls, Key end) {
    this.host = host;
    this.calls = calls;
    this.end = end;
  }

  /** Begins to work through one outbox, a few calls at a time. */
  static void freeTimers(ObjectHost host, ShardCalls calls, OutboxName outbox) {
    new RetiredCalls(host, calls, outbox.prefix().end()).stepFrom(outbox.prefix());
  }

  private void stepFrom(Key from) {
    host.read(
        store -> read(store, from),
        found ->
            found.forEach((row, call) ->
                host.deliver(call.caller(), new Freeing(row, call, row.equals(found.lastKey())))));
  }

  private SortedMap<Key, StoredCall> read(ShardStore store, Key from) {
    var found = new TreeMap<Key, StoredCall>();
    store.scan(
        from,
        end,
        (row, value) -> {
          found.put(row, StoredCall.decode(value).withoutContent());
          return found.size() < CALLS_PER_STEP;
        });
    return found;
  }

  private final class Freeing implements Event {
    private final Key row;
    private final StoredCall call;
    private final boolean endsStep;

    Freeing(Key row, StoredCall call, boolean endsStep) {
      this.row = row;
      this.call = call;
      this.endsStep = endsStep;
    }

    @Override
    public void run(Turn turn) {
      calls.onEnded(turn, call, true);
      if (endsStep) {
        turn.emit(() -> stepFrom(row.successor()));
      }
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }
}
