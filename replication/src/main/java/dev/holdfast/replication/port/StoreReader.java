package dev.holdfast.replication.port;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a shard's applied state. Any thread may call it, and it may block: the loop must not. */
public interface StoreReader {
  /**
   * The length of a key's <em>prefix</em>: its kind of row, and its object's hash. A store may keep
   * filters of prefixes, so that a scan within one is cheap, above all if it finds nothing.
   */
  int PREFIX_BYTES = 1 + Long.BYTES;

  /** Receives keys and values, until it returns false. */
  interface Cursor {
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(int shard, byte[] key);

  /** Visits the keys from {@code from}, inclusive, to {@code to}, exclusive, in ascending order. */
  void scan(int shard, byte[] from, byte[] to, Cursor cursor);

  /**
   * Runs reads that all see the store at one moment, which may cost a wait for the disk. The
   * default suits a store that no other thread changes.
   */
  default <R> R atOneMoment(Function<StoreReader, R> reads) {
    return reads.apply(this);
  }
}
