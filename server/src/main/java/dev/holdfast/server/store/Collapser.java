package dev.holdfast.server.store;

import dev.holdfast.replication.log.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard's changes to a batch, keeping only the last write to each key. A hot object writes
 * the same few keys in every turn, and an insert into the memtable is the dearest step of a fold.
 * The writes go in key order, which makes each insert cheaper too.
 */
final class Collapser implements Changes.Visitor {
  private static final Comparator<Write> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key, b.key);

  private final Space space;
  private final Batch batch;
  private final List<Write> writes = new ArrayList<>();
  private int seen;

  private record Write(byte[] key, byte @Nullable [] value) {}

  private Collapser(Space space, Batch batch) {
    this.space = space;
    this.batch = batch;
  }

  /** Returns how many changes there were before collapsing. */
  static int add(List<byte[]> changes, Space space, Batch batch) {
    var collapser = new Collapser(space, batch);
    for (byte[] encoded : changes) {
      Changes.read(encoded, collapser);
    }
    collapser.drain();
    return collapser.seen;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    seen++;
    writes.add(new Write(key, value));
  }

  @Override
  public void delete(byte[] key) {
    seen++;
    writes.add(new Write(key, null));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    seen++;
    drain();
    batch.deleteRange(space, from, to);
  }

  private void drain() {
    // The sort is stable, so of the writes to one key, the last stays last.
    writes.sort(BY_KEY);
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (i + 1 < writes.size() && Arrays.equals(write.key, writes.get(i + 1).key)) {
        continue;
      }
      if (write.value == null) {
        batch.delete(space, write.key);
      } else {
        batch.put(space, write.key, write.value);
      }
    }
    writes.clear();
  }
}
