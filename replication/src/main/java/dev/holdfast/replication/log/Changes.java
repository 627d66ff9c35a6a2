package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/**
 * Builds, and reads back, a list of changes to a shard's keys. They apply in order, and none
 * depends on what it replaces. Keys are ordered as unsigned bytes.
 */
public final class Changes {
  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int DELETE_RANGE = 2;

  private final Encoder out = new Encoder(640);

  /** Receives each change in turn. */
  public interface Visitor {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** From {@code from}, inclusive, to {@code to}, exclusive. */
    void deleteRange(byte[] from, byte[] to);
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
