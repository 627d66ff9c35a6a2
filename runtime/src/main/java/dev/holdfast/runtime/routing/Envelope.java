package dev.holdfast.runtime.routing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.queue.ItemNumber;
import org.jspecify.annotations.Nullable;

/**
 * A message from one object to another.
 *
 * @param handler the name under which the receiver declares it
 */
public record Envelope(
    ObjectAddress sender,
    ObjectAddress receiver,
    ItemNumber number,
    Kind kind,
    String handler,
    byte[] payload,
    @Nullable Trace trace) {

  /** What the receiver does with the payload. Stored by position. */
  public enum Kind {
    MESSAGE,
    QUESTION,
    ANSWER
  }

  /** Reads what {@link #encode} wrote. */
  public static Envelope decode(byte[] bytes) {
    var in = new Decoder(bytes);
    return new Envelope(
        ObjectAddress.read(in),
        ObjectAddress.read(in),
        ItemNumber.decode(in),
        in.choice(Kind.values()),
        in.text(),
        in.bytes(),
        Trace.readIfAny(in));
  }

  /** Returns the form in which a receiver parks it. */
  public byte[] encode() {
    var out = new Encoder(128 + payload.length);
    sender.write(out);
    receiver.write(out);
    number.encode(out).choice(kind).text(handler).bytes(payload);
    return Trace.write(trace, out).toBytes();
  }
}
