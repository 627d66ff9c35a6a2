package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.routing.Envelope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A message that has not been accepted yet, while it is in its sender's memory. */
public final class Outgoing extends Outbox.Item {
  /** Its objects, and their places in the outbox and the forwarder. */
  private static final int OVERHEAD_BYTES = 384;

  private final Envelope envelope;
  private final Flights.@Nullable Place place;
  private final ItemNumber predecessor;
  private final boolean canWait;

  /** Without a {@code place}, it is not to be handed over. */
  Outgoing(Envelope envelope, Flights.@Nullable Place place, boolean isAside, boolean canWait) {
    super(envelope.number(), OVERHEAD_BYTES + envelope.payload().length, isAside, false);
    this.envelope = envelope;
    this.place = place;
    predecessor = place == null ? ItemNumber.NONE : place.flight().last();
    this.canWait = canWait;
  }

  /** Reads a message's row. */
  public static Envelope decode(ObjectAddress sender, ItemNumber number, byte[] row) {
    var in = new Decoder(row);
    return new Envelope(
        sender,
        ObjectAddress.read(in),
        number,
        in.choice(Envelope.Kind.values()),
        in.text(),
        in.bytes(),
        Trace.readIfAny(in));
  }

  /** Returns a message's row, whose key has the sender and the number. */
  public static byte[] encode(Envelope message) {
    return new Row(message).encode();
  }

  /** A message's row, before it is encoded. */
  record Row(Envelope message) implements Outbox.Row {
    @Override
    public Encoder write(Encoder out) {
      message.receiver().write(out);
      out.choice(message.kind()).text(message.handler()).bytes(message.payload());
      return Trace.write(message.trace(), out);
    }

    /** Names are ASCII. */
    @Override
    public int encodedBytes() {
      return message.trace() != null
          ? write(new Encoder()).size()
          : Encoder.sizeOfBytes(message.receiver().type().length())
              + Encoder.sizeOfBytes(message.receiver().id().length())
              + 1
              + Encoder.sizeOfBytes(message.handler().length())
              + Encoder.sizeOfBytes(message.payload().length);
    }
  }

  Envelope envelope() {
    return envelope;
  }

  /** For the sender's worker: returns the place of the flight that it has joined. */
  Flights.Place place() {
    return Objects.requireNonNull(place);
  }

  /** Returns the last earlier message to the same receiver that may still be open. */
  ItemNumber predecessor() {
    return predecessor;
  }

  /** Returns whether it may leave a few milliseconds late, in company. */
  boolean canWait() {
    return canWait;
  }
}
