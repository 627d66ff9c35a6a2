package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Works out from a shard's rows which objects exist, and compares that with its directory. */
public final class DirectoryAudit {
  private DirectoryAudit() {}

  /** This holds after every entry of the log, but the store must not change meanwhile. */
  public static void check(ShardStore store, IntSupplier format) {
    var existing = new TreeMap<Key, ObjectAddress>();
    for (Key kind : List.of(Layout.STATE, Layout.WORK)) {
      for (Rows first = store.scan(kind, kind.end(), 1); first.isFull(); ) {
        ObjectAddress object = Layout.objectOf(first.list().getFirst().getKey());
        if (Directory.reasonIn(viewOf(store, object), format) != null) {
          existing.put(Layout.listingOf(object), object);
        }
        first = store.scan(Layout.qualify(object, kind).end(), kind.end(), 1);
      }
    }
    var listed = new ArrayList<Key>();
    store.scan(Layout.DIRECTORY, Layout.DIRECTORY.end(), (key, _) -> listed.add(key));
    for (Key key : listed) {
      Invariant.check(existing.remove(key) != null, "an empty object is listed as " + key);
    }
    Invariant.check(existing.isEmpty(), "these exist and are not listed: " + existing.values());
  }

  private static Directory.View viewOf(ShardStore store, ObjectAddress object) {
    return (from, to, limit) -> {
      var rows = new Rows(limit);
      store.scan(
          Layout.qualify(object, from),
          Layout.qualify(object, to),
          (key, value) -> rows.add(Layout.unqualify(key), value));
      return rows;
    };
  }
}
