package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;

/** Converts kind 2, whose keys were a generation, an object and a request key. */
public final class FormerRequestKeys implements Converter {
  private static final Key PREFIX = new Key(new byte[] {2});

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    Decoder in = key.after(PREFIX);
    Key generation = Layout.requestKeysOf(Key.readNumber(in));
    into.write(ObjectAddress.read(in), generation.raw(in.raw(in.remaining())), value);
    return true;
  }
}
