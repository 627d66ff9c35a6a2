package dev.holdfast.runtime.node.inspect;

import dev.holdfast.codec.Codec;
import dev.holdfast.codec.PlainValues;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.SchemaTable;
import dev.holdfast.runtime.state.StateNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes the cells and maps of one object. It must be given the object's rows in their order. */
final class StateDecoder {
  private static final Schema TEXT = Codec.of(String.class).schema();

  private final ObjectAddress object;

  /** The names of the cells and maps that feeds keep for themselves. */
  private final Set<String> partsOfFeeds = new HashSet<>();

  private List<SchemaTable.Entry> schemas = List.of();

  StateDecoder(ObjectAddress object) {
    this.object = object;
  }

  ObjectAddress object() {
    return object;
  }

  void useSchemas(byte[] row) {
    useSchemas(SchemaTable.decode(row));
  }

  void useSchemas(List<SchemaTable.Entry> entries) {
    schemas = entries;
  }

  /** Returns whether a row is the schemas, or shows that the object has a feed. */
  static boolean describesOthers(Key key) {
    return key.equals(Layout.SCHEMAS)
        || key.startsWith(Layout.FEED_VERSIONS)
        || (key.startsWith(Layout.CELLS)
            && key.after(Layout.CELLS).text().endsWith(StateNames.FEED_MARK));
  }

  /** Returns whether a row is a feed's revision, or an author's cell with such a name. */
  static boolean mayBeARevision(Key key) {
    return key.startsWith(Layout.CELLS)
        && key.after(Layout.CELLS).text().endsWith(StateNames.REVISION);
  }

  /** As {@link #decode}, for a row that has been removed. A map with no kind of key had no rows. */
  @Nullable StoredValue locate(Key key) {
    if (key.startsWith(Layout.MAPS)) {
      String keys = key.after(Layout.MAPS).text().split("#", -1)[0] + "[key]";
      if (schemas.stream().noneMatch(it -> it.user().equals(keys))) {
        return null;
      }
    }
    try {
      return decode(key, new byte[0]);
    } catch (MalformedException _) {
      return null; // The map of a later life has another kind of key.
    }
  }

  /** Returns null for a row that is not the author's. {@code key} has no label. */
  @Nullable StoredValue decode(Key key, byte[] row) {
    boolean isCell = key.startsWith(Layout.CELLS);
    if (key.equals(Layout.SCHEMAS)) {
      useSchemas(row);
    }
    if (!isCell && !key.startsWith(Layout.MAPS)) {
      return null;
    }
    Decoder in = key.after(Layout.CELLS);
    String name = in.text();
    if (name.isEmpty() || name.endsWith(StateNames.FEED_MARK)) {
      String feed = name.isEmpty() ? in.text() : name.substring(0, name.indexOf('#'));
      partsOfFeeds.addAll(List.of(feed + StateNames.REVISION, feed + StateNames.RECENT));
      return null;
    }
    if (name.startsWith("#") || partsOfFeeds.contains(name)) {
      return null;
    }
    return new StoredValue(object, name, isCell ? null : keyOf(name, in), valueOf(row));
  }

  /** Reads a value that begins with the number of its schema. No such value is empty. */
  @Nullable Object valueOf(byte[] row) {
    if (row.length == 0) {
      return ObjectView.LEFT_OUT;
    }
    var in = new Decoder(row);
    return PlainValues.read(SchemaTable.lookUp(in.count(), schemas), in);
  }

  /** The copies in {@code name#retired} have the keys of {@code name}. */
  boolean hasTextKeys(String map) {
    int mark = map.indexOf('#');
    return schemas.contains(
        new SchemaTable.Entry((mark < 0 ? map : map.substring(0, mark)) + "[key]", TEXT));
  }

  private Object keyOf(String map, Decoder in) {
    return hasTextKeys(map) ? Key.readText(in) : Long.valueOf(Key.readNumber(in));
  }
}
