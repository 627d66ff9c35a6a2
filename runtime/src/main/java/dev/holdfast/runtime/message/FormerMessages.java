package dev.holdfast.runtime.message;

import dev.holdfast.runtime.forward.Envelope;
import dev.holdfast.runtime.migration.Conversion;
import dev.holdfast.runtime.migration.Converter;
import dev.holdfast.runtime.queue.ConvertedBooks;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.state.Key;

/** Converts the messages that data formats 1 to 5 kept in their shard's outbox. */
public final class FormerMessages implements Converter {
  /** Ownership, count: the envelope. */
  private static final Key PREFIX = Index.START.tag(5);

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    Envelope message = Envelope.decode(value);
    ConvertedBooks.change(
        message.sender(),
        into,
        books ->
            books
                .lane(Lane.Kind.MESSAGES, "")
                .table(Lane.Table.READY)
                .add(message.number().toKey(), Outgoing.encode(message)));
    return true;
  }
}
