package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;

/** One feed of one object. */
record Topic(ObjectAddress object, String feed) implements Comparable<Topic> {
  static Topic read(Decoder in) {
    return new Topic(ObjectAddress.read(in), in.text());
  }

  void write(Encoder out) {
    object.write(out);
    out.text(feed);
  }

  /** For hash maps, as {@link ObjectAddress#compareTo} is. */
  @Override
  public int compareTo(Topic other) {
    int order = object.compareTo(other.object);
    return order != 0 ? order : feed.compareTo(other.feed);
  }

  @Override
  public String toString() {
    return object + "/" + feed;
  }
}
