package dev.holdfast.runtime.work.message;

import dev.holdfast.codec.PlainValues;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.routing.Envelope;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Describes, for an operator, the messages that an object has sent and their receivers have not
 * accepted.
 */
public final class OpenMessages {
  private OpenMessages() {}

  /** Takes a row of {@link Lane.Table#ASIDE} or {@link Lane.Table#READY}. */
  public static OpenItem describe(ObjectAddress sender, Lane.Table table, Index.Row row) {
    Envelope message = Outgoing.decode(sender, ItemNumber.NONE, row.value());
    return new OpenItem(
        message.receiver().toString(),
        table == Lane.Table.ASIDE ? "waits for its receiver" : "open",
        null,
        0,
        message.kind().name().toLowerCase(Locale.ROOT) + " " + message.handler(),
        OpenItem.contentOf(valueOf(message), OpenMessages::decode));
  }

  /** See {@link Correspondence} for what else a payload holds. */
  private static byte[] valueOf(Envelope message) {
    if (message.kind() == Envelope.Kind.MESSAGE) {
      return message.payload();
    }
    var in = new Decoder(message.payload());
    if (message.kind() == Envelope.Kind.ANSWER) {
      var _ = ItemNumber.decode(in);
    }
    in.skip(in.length());
    return in.bytes();
  }

  private static @Nullable Object decode(byte[] value) {
    var in = new Decoder(value);
    return PlainValues.read(Schema.read(in), in);
  }
}
