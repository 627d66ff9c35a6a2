package dev.holdfast.runtime.node.inspect;

import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/** What a saved turn did to an object's cells and maps. */
public sealed interface Change {
  /** A cell or a map entry has this value. */
  record Put(StoredValue value) implements Change {}

  /**
   * A cell has been cleared, or a map entry removed. It need not have been there.
   *
   * @param key null for a cell
   */
  record Removal(ObjectAddress object, String name, @Nullable Object key) implements Change {}

  /** All of an object's cells and maps are gone. */
  record Deletion(ObjectAddress object) implements Change {}
}
