package dev.holdfast.runtime.legacy;

import dev.holdfast.runtime.state.Key;

/**
 * Moves one kind of row from the former layout to the present one. It runs on a worker. Another
 * owner may carry on after any row, so all that it must remember belongs in the rows it writes.
 */
public interface Converter {
  /** Returns the prefix of the former rows that this is shown, in their order. */
  Key prefix();

  /**
   * Writes what takes a former row's place, and returns true to have that row deleted in the same
   * entry. Returns false to leave the row to a later converter.
   */
  boolean convert(Key key, byte[] value, Conversion into);
}
