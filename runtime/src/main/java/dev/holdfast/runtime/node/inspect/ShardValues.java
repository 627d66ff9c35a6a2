package dev.holdfast.runtime.node.inspect;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.legacy.FormerObjects;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns a shard's rows, given in their order, into the cells and map entries of one type. */
public final class ShardValues {
  /** Where backups of formats 2 to 5 have their objects. */
  private static final Key FORMER_OBJECTS = new Key(new byte[] {1});

  private final Predicate<String> isWanted;

  /** In the former layout, the schemas of an object that was once deleted follow its values. */
  private final Map<ObjectAddress, byte[]> lateSchemas = new HashMap<>();

  private @Nullable ObjectAddress lastReborn;
  private @Nullable StateDecoder current;

  /** {@code isWanted} is asked about the type of each row's object. */
  public ShardValues(Predicate<String> isWanted) {
    this.isWanted = isWanted;
  }

  /** Rows of the former layout must all be shown to this before any is decoded. */
  public void preview(Key key, byte[] row) {
    if (key.startsWith(FORMER_OBJECTS)) {
      Decoder in = key.after(FORMER_OBJECTS);
      ObjectAddress object = ObjectAddress.read(in);
      int part = in.tag();
      if (part == 'L') {
        lastReborn = object;
      } else if (part == 'S' && object.equals(lastReborn) && isWanted.test(object.type())) {
        lateSchemas.put(object, row);
      }
    }
  }

  /** Returns null for a row that is no cell or map entry of a wanted type. */
  public @Nullable StoredValue decode(Key key, byte[] row) {
    if (key.startsWith(Layout.STATE)) {
      return decode(Layout.objectOf(key), Layout.unqualify(key), row);
    }
    return key.startsWith(FORMER_OBJECTS) ? decodeFormer(key.after(FORMER_OBJECTS), row) : null;
  }

  private @Nullable StoredValue decode(ObjectAddress object, Key key, byte[] row) {
    if (!isWanted.test(object.type())) {
      return null;
    }
    if (current == null || !current.object().equals(object)) {
      current = new StateDecoder(object);
      Optional.ofNullable(lateSchemas.remove(object)).ifPresent(current::useSchemas);
    }
    return current.decode(key, row);
  }

  private @Nullable StoredValue decodeFormer(Decoder in, byte[] row) {
    ObjectAddress object = ObjectAddress.read(in);
    int part = in.tag();
    if (part == 'L') {
      var _ = Key.readNumber(in);
      part = in.tag();
    }
    Key place = FormerObjects.placeOf(part);
    return place == null ? null : decode(object, place.raw(in.raw(in.remaining())), row);
  }
}
