package dev.holdfast.simulator.disk;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard's keys and values, with a digest by which two copies are compared at no cost. */
public final class ShardState implements Changes.Visitor {
  private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
  private LogPoint through = LogPoint.ORIGIN;
  private long digest;

  public void apply(byte[] changes) {
    Changes.read(changes, this);
  }

  public LogPoint through() {
    return through;
  }

  public byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  public byte @Nullable [] firstKeyFrom(byte[] from) {
    return values.ceilingKey(from);
  }

  public SortedMap<byte[], byte[]> rows() {
    return Collections.unmodifiableSortedMap(values);
  }

  public long digest() {
    return digest;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    digest += hash(key, value) - hash(key, values.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    digest -= hash(key, values.remove(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    var doomed = values.subMap(from, to);
    doomed.forEach((key, value) -> digest -= hash(key, value));
    doomed.clear();
  }

  NavigableMap<byte[], byte[]> values() {
    return values;
  }

  void reach(LogPoint point) {
    through = point;
  }

  ShardState copy() {
    var copy = new ShardState();
    copy.values.putAll(values);
    copy.through = through;
    copy.digest = digest;
    return copy;
  }

  private static long hash(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      return 0;
    }
    long mixed =
        (((long) Arrays.hashCode(key) << 32) + Arrays.hashCode(value) + 1) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
  }
}
