package dev.holdfast.runtime.legacy;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;

/** Converts kind 7, whose keys were the objects that are suspect or stopped. */
public final class FormerRestrictions implements Converter {
  private static final Key PREFIX = new Key(new byte[] {7});

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    into.write(ObjectAddress.read(key.after(PREFIX)), Layout.RESTRICTIONS, value);
    return true;
  }
}
