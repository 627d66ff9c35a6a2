package dev.holdfast.runtime.legacy;

import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.routing.Envelope;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.work.message.Outgoing;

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
    ConvertedQueueSet.change(
        message.sender(),
        into,
        queueSet ->
            queueSet
                .lane(Lane.Kind.MESSAGES, "")
                .table(Lane.Table.READY)
                .add(message.number().toKey(), Outgoing.encode(message)));
    return true;
  }
}
