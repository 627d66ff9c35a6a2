package dev.holdfast.runtime.state;

import dev.holdfast.replication.port.StoreReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One object's keys as one turn saw them, which another thread may read while later turns run. It
 * shares nothing with the object that either of them changes.
 */
public final class ObjectSnapshot implements AutoCloseable {
  private final StoreReader.Snapshot stored;
  private final ObjectState state;

  /** Answers the reads of a {@link ShardStore} from a snapshot of its shard. */
  record Reader(StoreReader.Snapshot stored) implements StoreReader {
    @Override
    public byte @Nullable [] get(int shard, byte[] key) {
      return stored.get(key);
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      stored.scan(from, to, cursor);
    }

    @Override
    public Snapshot snapshot(int shard) {
      throw new UnsupportedOperationException("this is a snapshot already");
    }
  }

  ObjectSnapshot(StoreReader.Snapshot stored, ObjectState state) {
    this.stored = stored;
    this.state = state;
  }

  /** Runs {@code reader}, and lets no other thread read the snapshot from then on. */
  public <R> R read(Supplier<R> reader) {
    state.confineTo(Thread.currentThread());
    return reader.get();
  }

  /** It may block. */
  @Override
  public void close() {
    state.confineTo(null);
    stored.close();
  }

  ObjectState state() {
    return state;
  }
}
