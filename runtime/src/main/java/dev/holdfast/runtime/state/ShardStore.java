package dev.holdfast.runtime.state;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One shard's folded state. It may block, so only workers use it. */
public record ShardStore(StoreReader reader, int shard) {
  /** The store could not be read. It is no handler's fault, and no handler may carry on from it. */
  public static final class Failure extends Guard.RuntimeError {
    Failure(RuntimeException cause) {
      super("the state store cannot be read", cause);
    }
  }

  /** Returns one object's rows. */
  public ObjectStore of(ObjectAddress object) {
    return new ObjectStore(this, object);
  }

  /**
   * Returns the first {@code limit} objects that have a row of a kind, in the order of their keys.
   * It leaps from each to the next, so an object's number of rows does not matter.
   *
   * @param after the object after which to begin, or null for the first
   */
  public List<ObjectAddress> objectsWith(Key kind, @Nullable ObjectAddress after, int limit) {
    var found = new ArrayList<ObjectAddress>();
    for (int scans = 0; scans == found.size() && scans < limit; scans++) {
      ObjectAddress last = found.isEmpty() ? after : found.getLast();
      scan(
          last == null ? kind : Layout.qualify(last, kind).end(),
          kind.end(),
          (key, _) -> {
            found.add(Layout.objectOf(key));
            return false;
          });
    }
    return found;
  }

  StoreReader.Snapshot snapshot() {
    try {
      return reader.snapshot(shard);
    } catch (RuntimeException e) {
      throw new Failure(e);
    }
  }

  /** Returns the value of a key, or null. */
  public byte @Nullable [] get(Key key) {
    try {
      return reader.get(shard, key.bytes());
    } catch (RuntimeException e) {
      throw new Failure(e);
    }
  }

  /** Visits the keys from {@code from} up to but not {@code to}, until {@code visitor} says no. */
  public void scan(Key from, Key to, BiPredicate<Key, byte[]> visitor) {
    try {
      reader.scan(
          shard, from.bytes(), to.bytes(), (key, value) -> visitor.test(new Key(key), value));
    } catch (RuntimeException e) {
      throw new Failure(e);
    }
  }
}
