package dev.holdfast.runtime.call;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.parking.Notice;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Turn;
import java.util.Objects;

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
  public static Runnable unpark(Turn turn, String idempotencyKey) {
    Key key = keyOf(idempotencyKey);
    var in = new Decoder(Objects.requireNonNull(turn.state().get(key)));
    turn.state().write(key, null);
    StoredCall call = StoredCall.decode(turn.address(), in.bytes());
    byte[] answer = in.bytes();
    return () -> CallOutbox.answerParked(turn, call, answer);
  }

  /** Returns whether one entry can hold both. */
  static boolean fit(StoredCall call, byte[] answer) {
    return (long) call.encode().length + answer.length <= BYTES_MAX;
  }

  static void park(Turn turn, StoredCall call, byte[] answer, String reason) {
    byte[] both = new Encoder().bytes(call.encode()).bytes(answer).toBytes();
    turn.state().write(keyOf(call.idempotencyKey()), both);
    new Notice(Notice.Kind.ANSWER, call.label(), call.idempotencyKey(), 1, reason).save(turn);
  }

  private static Key keyOf(String idempotencyKey) {
    return Layout.Part.PARKED_ANSWER.prefix().text(idempotencyKey);
  }
}
