package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.state.Storage;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the queues of objects straight from the store, without loading them. It may block. */
public final class WakeRows {
  private static final int PAGE_ROWS = 1024;

  private WakeRows() {}

  /** Visits every object of a shard that has work. The visitor may read its lanes, and no more. */
  public static void forEach(
      ShardStore store, long ownership, BiConsumer<ObjectAddress, List<Lane>> visitor) {
    Key from = Layout.WAKE;
    Rows page;
    do {
      page = store.scan(from, Layout.WAKE.end(), PAGE_ROWS);
      for (var row : page.list()) {
        ObjectAddress object = Layout.objectOf(row.getKey());
        visitor.accept(
            object, new QueueSet(new Stored(store, object), ownership, row.getValue()).lanes());
        from = row.getKey().successor();
      }
    } while (page.isFull());
  }

  /** Returns the lanes of one object, of which only the tables may be read. */
  public static List<Lane> lanesOf(ShardStore store, ObjectAddress object) {
    return QueueSet.read(new Stored(store, object), 0).lanes();
  }

  /** Returns a time before which the object with this wake row fires no timer. */
  public static long timersDueMillis(byte[] row) {
    return new QueueSet(null, new Decoder(row).number(), row)
        .lane(Lane.Kind.TIMERS, "")
        .dueMillis();
  }

  private record Stored(ShardStore store, ObjectAddress object) implements Storage {
    @Override
    public byte @Nullable [] get(Key key) {
      return store.get(Layout.qualify(object, key));
    }

    @Override
    public Rows scan(Key from, Key to, int limit) {
      var rows = new Rows(limit);
      store
          .scan(Layout.qualify(object, from), Layout.qualify(object, to), limit)
          .list()
          .forEach(row -> rows.add(Layout.unqualify(row.getKey()), row.getValue()));
      return rows;
    }

    @Override
    public void write(Key key, byte @Nullable [] value) {
      throw new UnsupportedOperationException("only an object's turns may change its queues");
    }

    @Override
    public void deleteAll(Key prefix) {
      write(prefix, null);
    }
  }
}
