package dev.holdfast.replication.port;

import org.jspecify.annotations.Nullable;

/** Reads a shard's folded state. Any thread may call it, and it may block: the loop must not. */
public interface StoreReader {
  /** Receives keys and values, until it returns false. */
  interface Cursor {
    boolean visit(byte[] key, byte[] value);
  }

  /**
   * One shard as it was at one moment, whatever is folded, installed or dropped afterwards. Any
   * thread may read it. It holds on to memory and disk, so it must be closed soon.
   */
  interface Snapshot extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    /** As {@link StoreReader#scan}. */
    void scan(byte[] from, byte[] to, Cursor cursor);

    @Override
    void close();
  }

  byte @Nullable [] get(int shard, byte[] key);

  /** Visits the keys from {@code from}, inclusive, to {@code to}, exclusive, in ascending order. */
  void scan(int shard, byte[] from, byte[] to, Cursor cursor);

  /** Takes a few microseconds. It shows every fold that has called back, and no part of a fold. */
  Snapshot snapshot(int shard);
}
