package dev.holdfast.server.admin;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Puts;
import java.util.HashSet;

/** Cuts a part of a shard down to the state of one type of object, for {@code holdfast export}. */
final class TypeFilter {
  private TypeFilter() {}

  /** One key of each other type stays, so that an operator who mistypes is told what there is. */
  static Exports.Part keep(String type, Exports.Part part) {
    var kept = new Changes();
    var others = new HashSet<String>();
    Puts.forEach(
        part.puts(),
        (key, row) -> {
          if (key.startsWith(Layout.STATE)) {
            String found = Layout.objectOf(key).type();
            if (found.equals(type)) {
              kept.put(key.bytes(), row);
            } else if (others.add(found)) {
              kept.put(key.bytes(), new byte[0]);
            }
          }
        });
    return new Exports.Part(kept.toBytes(), part.next());
  }
}
