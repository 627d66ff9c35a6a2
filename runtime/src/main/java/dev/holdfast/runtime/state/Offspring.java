package dev.holdfast.runtime.state;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.ObjectAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Deals a shard's rows out to the shards that divide its range of hashes, in a cluster with a
 * multiple of its shards. An object's rows go with the object. The shard's own go to every child:
 * the age of its keys and their dates are as true of a part as of the whole.
 */
public final class Offspring {
  /** Earlier ones kept timers, calls and messages by shard. */
  public static final int FIRST_FORMAT = 6;

  /** The lists of objects in a shard's head. */
  private static final List<Key> LISTS = List.of(Layout.REPLAYS, Layout.WITHDRAWALS);

  private final ShardMap children;
  private final int factor;

  /** Gives each of so many shards {@code factor} children. */
  public Offspring(int parents, int factor) {
    this.factor = factor;
    children = new ShardMap(parents * factor);
  }

  /** Returns all the children of a shard. */
  public IntStream of(int parent) {
    return IntStream.range(parent * factor, (parent + 1) * factor);
  }

  /**
   * Returns the children that get a row.
   *
   * @throws MalformedException if the row cannot be of that shard
   */
  public IntStream heirsOf(int parent, Key row) {
    OptionalLong hash = hashOf(row);
    if (hash.isEmpty()) {
      return of(parent);
    }
    int child = children.shardOf(hash.getAsLong());
    if (child / factor != parent) {
      throw new MalformedException("shard " + parent + " has a row of another shard's object");
    }
    return IntStream.of(child);
  }

  private static OptionalLong hashOf(Key row) {
    if (row.startsWith(Layout.HEAD)) {
      return LISTS.stream()
          .filter(row::startsWith)
          .mapToLong(list -> ObjectAddress.read(row.after(list)).stableHash())
          .findFirst();
    }
    if (row.kind() < Layout.STATE.kind()) {
      throw new MalformedException("a row of a format before " + FIRST_FORMAT);
    }
    var in = new Decoder(row.bytes());
    in.skip(1);
    if (!Layout.isLabelled(row)) {
      in.skip(in.length()); // The directory has the type first.
    }
    return OptionalLong.of(ByteBuffer.wrap(in.raw(Long.BYTES)).getLong());
  }
}
