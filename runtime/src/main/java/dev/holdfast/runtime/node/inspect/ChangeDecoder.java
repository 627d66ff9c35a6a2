package dev.holdfast.runtime.node.inspect;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.node.inspect.Descriptions.Description;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.SchemaTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one shard's entries into the changes of one type's cells and maps. Of each object it
 * remembers only the code of its {@linkplain Descriptions description}.
 *
 * <p>Within an entry, a value may come before its schema, and its object may be deleted and made
 * again. So only each row's last write counts. Values are read with the schemas that the entry
 * leaves, and removals with those that it found.
 */
public final class ChangeDecoder {
  private final String type;
  private final Map<String, byte[]> objects = new HashMap<>();
  private final Descriptions descriptions;
  private final Description blank;
  private final Map<ObjectAddress, Touched> touched = new LinkedHashMap<>();

  /** What the present entry has done to one object. */
  private static final class Touched {
    final Description before;
    final Map<Key, Optional<byte[]>> rows = new LinkedHashMap<>();
    boolean isDeleted;

    Touched(Description before) {
      this.before = before;
    }
  }

  private ChangeDecoder(String type, Descriptions descriptions) {
    this.type = type;
    this.descriptions = descriptions;
    blank = descriptions.of(List.of(), new TreeSet<>());
  }

  /** Returns one for each shard. They share memory, so one thread uses all. */
  public static List<ChangeDecoder> of(String type, int shards) {
    var shared = new Descriptions(type);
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
    if (mayBeOfAFeed && value == null && !done.before.marks.contains(key)) {
      done.rows.remove(key);
    } else if (!isDescriptive) {
      done.rows.put(key, Optional.ofNullable(value));
    }
    if (!isDescriptive && !mayBeOfAFeed) {
      return;
    }
    Description now = descriptionOf(object);
    if (key.equals(Layout.SCHEMAS)) {
      describe(object, value == null ? List.of() : SchemaTable.decode(value), now.marks);
    } else if (value == null) {
      remark(object, marks -> marks.remove(key));
    } else if (!now.marks.contains(key)) {
      remark(object, marks -> marks.add(key));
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
    byte[] code = objects.get(object.id());
    return code == null ? blank : descriptions.of(code);
  }

  private void remark(ObjectAddress object, Consumer<SortedSet<Key>> edit) {
    Description now = descriptionOf(object);
    var marks = new TreeSet<>(now.marks);
    edit.accept(marks);
    describe(object, now.schemas, marks);
  }

  private void describe(
      ObjectAddress object, List<SchemaTable.Entry> schemas, SortedSet<Key> marks) {
    if (schemas.isEmpty() && marks.isEmpty()) {
      objects.remove(object.id());
    } else {
      objects.put(object.id(), descriptions.of(schemas, marks).code);
    }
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
        remark(object, marks -> marks.removeIf(key -> key.startsWith(prefix)));
      }
    }
  }
}
