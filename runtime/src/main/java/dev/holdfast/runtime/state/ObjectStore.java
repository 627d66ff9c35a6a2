package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One object's folded rows, under the keys that its turns use. Only workers use it. */
public final class ObjectStore {
  private final ShardStore shard;
  private final byte[] label;

  ObjectStore(ShardStore shard, ObjectAddress object) {
    this(shard, Layout.labelOf(object));
  }

  private ObjectStore(ShardStore shard, byte[] label) {
    this.shard = shard;
    this.label = label;
  }

  /** Returns the value of a key, or null. */
  public byte @Nullable [] get(Key key) {
    return shard.get(qualify(key));
  }

  /**
   * Visits the keys from {@code from} up to but not {@code to}, until {@code visitor} says no. It
   * ends with the rows of the kind that {@code from} has.
   */
  public void scan(Key from, Key to, BiPredicate<Key, byte[]> visitor) {
    byte kind = from.bytes()[0];
    Key end = to.bytes()[0] == kind ? qualify(to) : qualify(new Key(new byte[] {kind})).end();
    shard.scan(qualify(from), end, (key, value) -> visitor.test(unqualify(key), value));
  }

  /** Returns the same object's rows in a snapshot of its shard. */
  ObjectStore in(StoreReader.Snapshot snapshot) {
    return new ObjectStore(
        new ShardStore(new ObjectSnapshot.Reader(snapshot), shard.shard()), label);
  }

  ShardStore shard() {
    return shard;
  }

  byte[] label() {
    return label;
  }

  private Key qualify(Key key) {
    return new Key(Changes.qualify(label, key.bytes()));
  }

  private Key unqualify(Key stored) {
    byte[] key = Arrays.copyOfRange(stored.bytes(), label.length, stored.length());
    key[0] = stored.bytes()[0];
    return new Key(key);
  }
}
