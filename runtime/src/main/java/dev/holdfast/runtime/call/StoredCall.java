package dev.holdfast.runtime.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.turn.Label;
import org.jspecify.annotations.Nullable;

/**
 * A call as its outbox stores it.
 *
 * @param handler the name under which the caller declared it
 * @param series drawn at random for each tenure. Unlike a shard and an epoch, it also differs
 *     between clusters that share a provider.
 * @param number counts the calls of that series
 */
record StoredCall(
    ObjectAddress caller,
    String handler,
    Schemas schemas,
    long series,
    long number,
    String path,
    byte[] body,
    @Nullable Trace trace) {

  /** The numbers that the two schemas have in the caller's {@code SchemaTable}. */
  record Schemas(int request, int answer) {}

  static StoredCall decode(byte[] stored) {
    var in = new Decoder(stored);
    return new StoredCall(
        ObjectAddress.read(in),
        in.text(),
        new Schemas(in.count(), in.count()),
        in.number(),
        in.number(),
        in.text(),
        in.bytes(),
        Trace.readIfAny(in));
  }

  byte[] encode() {
    var out = new Encoder(128 + body.length);
    caller.write(out);
    out.text(handler).number(schemas.request).number(schemas.answer);
    out.number(series).number(number).text(path).bytes(body);
    return Trace.write(trace, out).toBytes();
  }

  /** Returns the label of the call's answer. */
  Label label() {
    return new Label("answer " + handler, "answer " + handler + "/" + idempotencyKey(), 0);
  }

  String idempotencyKey() {
    return Long.toUnsignedString(series, Character.MAX_RADIX) + "-" + number;
  }
}
