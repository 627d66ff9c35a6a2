package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** The entries of one shard that are on a {@link Shelf}, in batches. */
final class Shelved {
  private final Shelf shelf;
  private final TreeMap<Long, Long> placesByFirstPosition = new TreeMap<>();

  Shelved(Shelf shelf) {
    this.shelf = shelf;
  }

  /** Puts the entries from {@code first} on, in place of any that were there. */
  void put(long first, List<Entry> entries) {
    placesByFirstPosition.tailMap(first).clear();
    byte[] bytes = new Encoder(Entry.encodedBytes(entries)).list(entries, Entry::write).toBytes();
    placesByFirstPosition.put(first, shelf.put(bytes));
  }

  /** The entry at {@code position}, and those that follow it in its batch. */
  List<Entry> readFrom(long position) {
    var batch = Objects.requireNonNull(placesByFirstPosition.floorEntry(position));
    List<Entry> entries = new Decoder(shelf.get(batch.getValue())).list(Entry::read);
    Long next = placesByFirstPosition.higherKey(position);
    long count = next == null ? entries.size() : Math.min(entries.size(), next - batch.getKey());
    return entries.subList((int) (position - batch.getKey()), (int) count);
  }
}
