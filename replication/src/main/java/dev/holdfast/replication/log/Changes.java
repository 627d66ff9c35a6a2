package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds, and reads back, a list of changes to a shard's keys. They apply in order, and none
 * depends on what it replaces. Keys are ordered as unsigned bytes.
 */
public final class Changes {
  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int DELETE_RANGE = 2;

  private final Encoder out;

  /** Receives each change in turn. */
  public interface Visitor {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** From {@code from}, inclusive, to {@code to}, exclusive. */
    void deleteRange(byte[] from, byte[] to);
  }

  public Changes() {
    this(256);
  }

  public Changes(int expectedBytes) {
    out = new Encoder(expectedBytes);
  }

  /** Returns how many bytes it takes to put a key, or to delete it if {@code value} is null. */
  public static long sizeOf(byte[] key, byte @Nullable [] value) {
    long keyBytes = 1L + Encoder.sizeOf(key.length) + key.length;
    return value == null ? keyBytes : keyBytes + Encoder.sizeOf(value.length) + value.length;
  }

  /**
   * Visits the puts, and with a null value the deletions, of keys from {@code from} to below {@code
   * to}.
   */
  public static void readBetween(
      byte[] changes, byte[] from, byte[] to, BiConsumer<byte[], byte @Nullable []> visitor) {
    var in = new Decoder(changes);
    while (in.hasMore()) {
      int kind = in.tag();
      int length = in.count();
      int start = in.skip(length);
      boolean wanted =
          kind != DELETE_RANGE
              && Arrays.compareUnsigned(changes, start, start + length, from, 0, from.length) >= 0
              && Arrays.compareUnsigned(changes, start, start + length, to, 0, to.length) < 0;
      if (wanted) {
        visitor.accept(
            Arrays.copyOfRange(changes, start, start + length), kind == PUT ? in.bytes() : null);
      } else if (kind != DELETE) {
        in.skip(in.count());
      }
    }
  }

  public Changes put(byte[] key, byte[] value) {
    out.tag(PUT).bytes(key).bytes(value);
    return this;
  }

  public Changes delete(byte[] key) {
    out.tag(DELETE).bytes(key);
    return this;
  }

  public Changes deleteRange(byte[] from, byte[] to) {
    out.tag(DELETE_RANGE).bytes(from).bytes(to);
    return this;
  }

  public int sizeBytes() {
    return out.size();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  public static void read(byte[] changes, Visitor visitor) {
    var in = new Decoder(changes);
    while (in.hasMore()) {
      switch (in.tag()) {
        case PUT -> visitor.put(in.bytes(), in.bytes());
        case DELETE -> visitor.delete(in.bytes());
        case DELETE_RANGE -> visitor.deleteRange(in.bytes(), in.bytes());
        default -> throw new MalformedException("unknown kind of change");
      }
    }
  }
}
