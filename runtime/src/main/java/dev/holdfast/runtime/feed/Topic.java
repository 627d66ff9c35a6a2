package dev.holdfast.runtime.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;

/** One feed of one object. */
record Topic(ObjectAddress object, String feed) {
  static Topic read(Decoder in) {
    return new Topic(ObjectAddress.read(in), in.text());
  }

  void write(Encoder out) {
    object.write(out);
    out.text(feed);
  }

  @Override
  public String toString() {
    return object + "/" + feed;
  }
}
