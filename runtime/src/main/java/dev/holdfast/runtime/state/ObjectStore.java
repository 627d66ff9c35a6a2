package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the store has of one object, under keys without its label. Any worker may use it. */
final class ObjectStore {
  private final ShardStore store;
  private final byte[] label;
  private final BooleanSupplier fenced;

  ObjectStore(ShardStore store, byte[] label, BooleanSupplier fenced) {
    this.store = store;
    this.label = label;
    this.fenced = fenced;
  }

  byte @Nullable [] get(Key key) {
    byte[] value = store.get(qualify(key));
    requireUnfenced();
    return value;
  }

  /** Visits the rows of a range within one kind, and returns false if {@code visitor} said no. */
  boolean scan(Key from, Key to, BiPredicate<Key, byte[]> visitor) {
    Key end = to.kind() == from.kind() ? qualify(to) : qualify(from.first(1)).end();
    boolean[] goesOn = {true};
    store.scan(qualify(from), end, (key, value) -> goesOn[0] = visitor.test(unqualify(key), value));
    requireUnfenced();
    return goesOn[0];
  }

  private Key qualify(Key key) {
    return Layout.isLabelled(key) ? new Key(Changes.qualify(label, key.bytes())) : key;
  }

  Key unqualify(Key key) {
    if (!Layout.isLabelled(key)) {
      return key;
    }
    byte[] shorter = Arrays.copyOfRange(key.bytes(), label.length, key.length());
    shorter[0] = key.bytes()[0];
    return new Key(shorter);
  }

  /** Asked after a read, since the fence comes before anybody else changes the store. */
  void requireUnfenced() {
    if (fenced.getAsBoolean()) {
      throw new ObjectState.Fenced();
    }
  }
}
