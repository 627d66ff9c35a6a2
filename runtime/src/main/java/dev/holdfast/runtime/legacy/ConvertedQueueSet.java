package dev.holdfast.runtime.legacy;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.QueueSet;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.Storage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets a migration add to an object's queues. All that it adds counts as an earlier owner's. */
public final class ConvertedQueueSet {
  /** No owner has had it. */
  private static final long OWNERSHIP = 0;

  private ConvertedQueueSet() {}

  /** Runs {@code change}, which may only add rows, as part of a conversion. */
  public static void change(ObjectAddress object, Conversion into, Consumer<QueueSet> change) {
    QueueSet queueSet = QueueSet.read(new Converted(object, into), OWNERSHIP);
    change.accept(queueSet);
    queueSet.saveNow();
  }

  private record Converted(ObjectAddress object, Conversion into) implements Storage {
    @Override
    public byte @Nullable [] get(Key key) {
      return into.get(object, key);
    }

    @Override
    public Rows scan(Key from, Key to, int limit) {
      throw new UnsupportedOperationException("a conversion only adds rows");
    }

    @Override
    public void write(Key key, byte @Nullable [] value) {
      into.write(object, key, value);
    }

    @Override
    public void deleteAll(Key prefix) {
      throw new UnsupportedOperationException("a conversion only adds rows");
    }
  }
}
