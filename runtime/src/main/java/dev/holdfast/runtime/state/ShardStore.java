package dev.holdfast.runtime.state;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.guard.Guard;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One shard's applied state. It may block, so only workers use it. */
public record ShardStore(StoreReader reader, int shard) {
  /** The store could not be read. It is no handler's fault, and no handler may carry on from it. */
  public static final class Failure extends Guard.RuntimeError {
    Failure(RuntimeException cause) {
      super("the state store cannot be read", cause);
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

  /** Returns the first keys from {@code from} up to but not {@code to}: {@code limit} at most. */
  public Rows scan(Key from, Key to, int limit) {
    var rows = new Rows(limit);
    scan(from, to, rows::add);
    return rows;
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
