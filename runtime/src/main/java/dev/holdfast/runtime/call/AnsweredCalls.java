package dev.holdfast.runtime.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Turn;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The records, in a shard's head, of one outbox's {@linkplain PostponedAnswers postponed answers}.
 * Another jar comes only with another owner, and that must know which timers have to wait. A record
 * leaves in the same entry as its call. Any thread may use it.
 */
final class AnsweredCalls {
  private final Set<Key> recorded = ConcurrentHashMap.newKeySet();

  /** Adds what earlier owners recorded of the calls under {@code prefix} to {@code postponed}. */
  AnsweredCalls(Head head, Key prefix, PostponedAnswers postponed) {
    head.recordsUnder(Layout.ANSWERED.raw(prefix.bytes()))
        .forEach(record -> {
          var in = new Decoder(record);
          var call = new Key(in.bytes());
          recorded.add(call);
          postponed.add(ObjectAddress.read(in), call);
        });
  }

  static Key keyOf(Key call) {
    return Layout.headOf(Layout.ANSWERED.raw(call.bytes()));
  }

  static byte[] recordOf(Key call, ObjectAddress caller) {
    Encoder out = new Encoder().bytes(call.bytes());
    caller.write(out);
    return out.toBytes();
  }

  /** Within a turn of the caller's that cannot be undone. */
  void record(Turn turn, Key call) {
    if (recorded.size() < PostponedAnswers.CALLS_MAX && recorded.add(call)) {
      turn.state().writeUnread(keyOf(call), recordOf(call, turn.address()));
    }
  }

  /** Within the turn that deletes a call. */
  void erase(Turn turn, Key call) {
    if (!recorded.isEmpty() && recorded.contains(call)) {
      turn.state().writeUnread(keyOf(call), null);
      turn.emit(() -> recorded.remove(call));
    }
  }
}
