package dev.holdfast.runtime.call;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.parking.Notice;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.Turn;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Keeps a call and its answer with their object, out of the outbox whose backlog the shard shares.
 * The answer is kept, and not asked for again, because by the time of a retry the service may have
 * forgotten the call's idempotency key.
 */
public final class ParkedAnswers {
  /** The rest of an entry is left for the keys and the notice. */
  private static final int BYTES_MAX = Tenure.ENTRY_BYTES_MAX - (64 << 10);

  private ParkedAnswers() {}

  /** Within a turn: takes a parked answer out of storage, and returns what runs its handler. */
  public static Runnable unpark(Turn turn, ShardCalls calls, String idempotencyKey) {
    Key key = keyOf(turn, idempotencyKey);
    var in = new Decoder(Objects.requireNonNull(turn.state().get(key)));
    turn.state().write(key, null);
    StoredCall call = StoredCall.decode(in.bytes());
    byte[] answer = in.bytes();
    turn.emit(() -> calls.doubts().remove(call));
    calls.onEnded(turn, call, true);
    return () -> CallOutbox.answerParked(turn, call, answer);
  }

  /** Returns whether one entry can hold both. */
  static boolean fit(StoredCall call, byte[] answer) {
    return (long) call.encode().length + answer.length <= BYTES_MAX;
  }

  static void park(Turn turn, StoredCall call, byte[] answer, String reason) {
    byte[] both = new Encoder().bytes(call.encode()).bytes(answer).toBytes();
    turn.state().write(keyOf(turn, call.idempotencyKey()), both);
    new Notice(Notice.Kind.ANSWER, call.label(), call.idempotencyKey(), 1, reason).save(turn);
  }

  /** Leaves an empty row, by which timers that name the call know that it is still in doubt. */
  static void noteSentAgain(Turn turn, StoredCall call) {
    turn.state().write(keyOf(turn, call.idempotencyKey()), new byte[0]);
  }

  /** Returns whether a call's answer is parked, or was parked and is being asked for again. */
  static boolean contain(Turn turn, String idempotencyKey) {
    return turn.state().get(keyOf(turn, idempotencyKey)) != null;
  }

  static void forget(Turn turn, StoredCall call) {
    if (contain(turn, call.idempotencyKey())) {
      turn.state().write(keyOf(turn, call.idempotencyKey()), null);
    }
  }

  /** On a worker, before the shard is served: visits the call of every parked answer. */
  static void forEach(ShardStore store, Consumer<StoredCall> visitor) {
    Notice.forEachAnswer(
        store,
        (object, notice) -> {
          byte[] both = Objects.requireNonNull(store.get(keyOf(object, notice.subject())));
          visitor.accept(StoredCall.decode(new Decoder(both).bytes()));
        });
  }

  private static Key keyOf(Turn turn, String idempotencyKey) {
    return keyOf(turn.address(), idempotencyKey);
  }

  private static Key keyOf(ObjectAddress object, String idempotencyKey) {
    return Layout.Part.PARKED_ANSWER.of(object).text(idempotencyKey);
  }
}
