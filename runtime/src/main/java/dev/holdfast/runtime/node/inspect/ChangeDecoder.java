package dev.holdfast.runtime.node.inspect;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one shard's entries into the changes of one type's cells and maps. Of each object it
 * remembers only the rows that describe the others, which most objects share.
 *
 * <p>Within an entry, a value may come before its schema, and its object may be deleted and made
 * again. So only each row's last write counts. Values are read with the schemas that the entry
 * leaves, and removals with those that it found.
 */
public final class ChangeDecoder {
  private final String type;
  private final Map<String, Description> objects = new HashMap<>();
  private final Map<SortedMap<Key, ByteBuffer>, Description> descriptions;
  private final Description blank;
  private final Map<ObjectAddress, Touched> touched = new LinkedHashMap<>();

  /** An object's schemas and the marks of its feeds, with a decoder that has seen them. */
  private record Description(SortedMap<Key, ByteBuffer> rows, StateDecoder decoder) {}

  /** What the present entry has done to one object. */
  private static final class Touched {
    final Description before;
    final Map<Key, Optional<byte[]>> rows = new LinkedHashMap<>();
    boolean isDeleted;

    Touched(Description before) {
      this.before = before;
    }
  }

  private ChangeDecoder(String type, Map<SortedMap<Key, ByteBuffer>, Description> descriptions) {
    this.type = type;
    this.descriptions = descriptions;
    blank = describe(new TreeMap<>());
  }

  /** Returns one for each shard. They share memory, so one thread uses all. */
  public static List<ChangeDecoder> of(String type, int shards) {
    var shared = new HashMap<SortedMap<Key, ByteBuffer>, Description>();
    return Stream.generate(() -> new ChangeDecoder(type, shared)).limit(shards).toList();
  }

  /** Takes an entry, or a base's puts, whose changes are not wanted. */
  public void skip(byte[] entry) {
    Changes.read(entry, new Visitor());
    touched.clear();
  }

  /** Takes the shard's next entry. */
  public void decode(byte[] entry, Consumer<Change> changes) {
    Changes.read(entry, new Visitor());
    flush(changes);
  }

  /** Takes the next of the shard's stored rows, in their order. */
  public void decodeRow(Key key, byte[] value, Consumer<Change> changes) {
    write(key, value);
    flush(changes);
  }

  private void flush(Consumer<Change> changes) {
    touched.forEach((object, done) -> {
      if (done.isDeleted) {
        changes.accept(new Change.Deletion(object));
      }
      StateDecoder after = descriptionOf(object).decoder;
      done.rows.forEach((key, value) -> {
        StoredValue it =
            value.isPresent() ? after.decode(key, value.get()) : done.before.decoder.locate(key);
        if (it != null && value.isPresent()) {
          changes.accept(new Change.Put(new StoredValue(object, it.name(), it.key(), it.value())));
        } else if (it != null && !done.isDeleted) {
          changes.accept(new Change.Removal(object, it.name(), it.key()));
        }
      });
    });
    touched.clear();
  }

  private void write(Key whole, byte @Nullable [] value) {
    ObjectAddress object = wantedObjectOf(whole);
    if (object == null) {
      return;
    }
    Touched done = touch(object);
    Key key = Layout.unqualify(whole);
    boolean isDescriptive = StateDecoder.describesOthers(key);
    // A feed that begins and ends within one turn leaves no mark, but only its revision's removal.
    boolean mayBeOfAFeed = StateDecoder.mayBeARevision(key);
    if (mayBeOfAFeed && value == null && !done.before.rows.containsKey(key)) {
      done.rows.remove(key);
    } else if (!isDescriptive) {
      done.rows.put(key, Optional.ofNullable(value));
    }
    if (!isDescriptive && !mayBeOfAFeed) {
      return;
    }
    if (value == null) {
      redescribe(object, rows -> rows.remove(key));
    } else {
      ByteBuffer row = ByteBuffer.wrap(key.equals(Layout.SCHEMAS) ? value : new byte[0]);
      if (!row.equals(descriptionOf(object).rows.get(key))) {
        redescribe(object, rows -> rows.put(key, row));
      }
    }
  }

  private @Nullable ObjectAddress wantedObjectOf(Key whole) {
    ObjectAddress object = whole.startsWith(Layout.STATE) ? Layout.objectOf(whole) : null;
    return object != null && object.type().equals(type) ? object : null;
  }

  private Touched touch(ObjectAddress object) {
    return touched.computeIfAbsent(object, _ -> new Touched(descriptionOf(object)));
  }

  private Description descriptionOf(ObjectAddress object) {
    return objects.getOrDefault(object.id(), blank);
  }

  private void redescribe(ObjectAddress object, Consumer<SortedMap<Key, ByteBuffer>> edit) {
    var rows = new TreeMap<>(descriptionOf(object).rows);
    edit.accept(rows);
    objects.compute(object.id(), (_, _) -> rows.isEmpty() ? null : describe(rows));
  }

  private Description describe(SortedMap<Key, ByteBuffer> rows) {
    return descriptions.computeIfAbsent(
        rows,
        _ -> {
          var decoder = new StateDecoder(new ObjectAddress(type, "any"));
          rows.forEach((key, row) -> {
            var bytes = new byte[row.remaining()];
            row.get(0, bytes);
            var _ = decoder.decode(key, bytes);
          });
          return new Description(rows, decoder);
        });
  }

  private final class Visitor implements Changes.Visitor {
    @Override
    public void put(byte[] key, byte[] value) {
      write(new Key(key), value);
    }

    @Override
    public void delete(byte[] key) {
      write(new Key(key), null);
    }

    /** An object's cells or maps lose a range only as it is deleted, and so loses both. */
    @Override
    public void deleteRange(byte[] fromBytes, byte[] toBytes) {
      var from = new Key(fromBytes);
      if (Layout.STATE.isIn(from, new Key(toBytes))) {
        objects.clear(); // A restore has emptied the shard, before any moment of its backup.
        return;
      }
      ObjectAddress object = wantedObjectOf(from);
      Key prefix = object == null ? Layout.HEAD : Layout.unqualify(from);
      if (object != null && (prefix.equals(Layout.CELLS) || prefix.equals(Layout.MAPS))) {
        Touched done = touch(object);
        done.isDeleted = true;
        done.rows.clear();
        redescribe(object, rows -> rows.keySet().removeIf(key -> key.startsWith(prefix)));
      }
    }
  }
}
