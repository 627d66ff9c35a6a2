package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Converts the messages of backup format 1, which were numbered for each pair of objects. Those
 * that a receiver has handled are left out, so no receiver needs a mark. The others, parked ones
 * too, go into their senders' outboxes under new numbers, in their old order.
 */
final class Format1Messages {
  private static final int MESSAGE = 0;
  private static final int QUESTION = 1;

  /** Every shard has had a first ownership, and the restored one's are later. */
  private static final long OWNERSHIP = 1;

  private record Pair(ObjectAddress sender, ObjectAddress receiver) {}

  private final Format1Values values;

  /** By number, each from its kind onward. */
  private final Map<Pair, SortedMap<Long, byte[]>> open = new LinkedHashMap<>();

  Format1Messages(Format1Values values) {
    this.values = values;
  }

  void add(byte[] envelope) {
    var in = new Decoder(envelope);
    open.computeIfAbsent(
            new Pair(ObjectAddress.read(in), ObjectAddress.read(in)), _ -> new TreeMap<>())
        .put(in.number(), in.raw(in.remaining()));
  }

  void dropHandled(ObjectAddress sender, ObjectAddress receiver, Decoder inbox) {
    SortedMap<Long, byte[]> messages = open.get(new Pair(sender, receiver));
    if (messages != null) {
      long accepted = inbox.number();
      long parked = inbox.number();
      messages.headMap(accepted - parked).clear();
    }
  }

  void write(Predicate<ObjectAddress> isInShard, BiConsumer<Key, byte[]> out) {
    long count = 0;
    for (var conversation : open.entrySet()) {
      Pair pair = conversation.getKey();
      for (byte[] message : conversation.getValue().values()) {
        if (isInShard.test(pair.sender)) {
          count++;
          out.accept(
              Format1Rows.space(Format1Rows.MESSAGES).number(OWNERSHIP).number(count),
              envelope(pair, count, new Decoder(message)));
        }
        // An asker takes an answer only if this row shows that the turn which asked has survived.
        ObjectAddress asker = message[0] == QUESTION ? pair.sender : pair.receiver;
        if (message[0] != MESSAGE && isInShard.test(asker)) {
          out.accept(
              Format1Rows.partOf(asker, 'q').number(0),
              new Encoder().number(OWNERSHIP).number(Long.MAX_VALUE).toBytes());
        }
      }
    }
  }

  private byte[] envelope(Pair pair, long count, Decoder in) {
    var out = new Encoder();
    pair.sender.write(out);
    pair.receiver.write(out);
    int kind = in.tag();
    String handler = in.text();
    out.number(OWNERSHIP).number(count).tag(kind).text(handler);
    out.bytes(payload(kind, pair.receiver.type(), handler, in.bytes()));
    return out.raw(in.raw(in.remaining())).toBytes();
  }

  private byte[] payload(int kind, String type, String handler, byte[] payload) {
    var in = new Decoder(payload);
    return switch (kind) {
      case MESSAGE -> values.inline(Kind.MESSAGE, type, handler, 0, payload);
      case QUESTION ->
          new Encoder()
              .text(in.text())
              .bytes(values.inline(Kind.QUESTION, type, handler, 0, in.bytes()))
              .toBytes();
      default ->
          new Encoder()
              .number(OWNERSHIP)
              .number(1)
              .bytes(values.inline(Kind.ASKER, type, handler, 0, in.bytes()))
              .bytes(values.inline(Kind.ASKER, type, handler, 1, in.bytes()))
              .toBytes();
    };
  }
}
