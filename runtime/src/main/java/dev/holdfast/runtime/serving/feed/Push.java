package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Released changes, on their way from an owner to its relays.
 *
 * @param stamp that of the view from which the changes were made, and the only one that they fit
 * @param changes the {@code version - from} changes that follow {@code from}, each with its length
 */
record Push(Topic topic, Stamp stamp, long from, long version, byte[] changes) {
  static Push read(byte[] bytes) {
    var in = new Decoder(bytes);
    Topic topic = Topic.read(in);
    Stamp stamp = Stamp.read(in);
    long from = in.number();
    return new Push(topic, stamp, from, from + in.count(), in.raw(in.remaining()));
  }

  byte[] toBytes() {
    return write(new Encoder(changes.length + 64)).toBytes();
  }

  Encoder write(Encoder out) {
    topic.write(out);
    return stamp.write(out).number(from).number(version - from).raw(changes);
  }
}
