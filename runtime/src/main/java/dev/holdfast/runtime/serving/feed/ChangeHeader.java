package dev.holdfast.runtime.serving.feed;

import dev.holdfast.codec.Header;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * The header of a change is one byte, since each push names the schema of its changes once. Only a
 * change that an earlier build of Holdfast has stored may spell out its own.
 */
record ChangeHeader(Schema usual) implements Header {
  @Override
  public void write(Schema schema, Encoder out) {
    boolean isUsual = schema.equals(usual);
    out.flag(isUsual);
    if (!isUsual) {
      schema.write(out);
    }
  }

  @Override
  public Schema read(Decoder in) {
    return in.flag() ? usual : Schema.read(in);
  }
}
