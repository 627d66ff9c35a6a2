package dev.holdfast.runtime.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.time.DateTimeException;

/** Writes and reads one type of stored value. Immutable, so any thread may use it. */
public interface Codec<V> {
  /**
   * Returns the codec of a type.
   *
   * @throws IllegalArgumentException if values of that type cannot be stored
   */
  @SuppressWarnings("unchecked") // The cache holds each class's own codec.
  static <V> Codec<V> of(Class<V> type) {
    return (Codec<V>) Codecs.BY_CLASS.get(type);
  }

  /** Writes a value so that others can follow it. */
  void write(V value, Encoder out);

  /** Reads what {@link #write} wrote. */
  V read(Decoder in);

  /** Encodes a value that stands alone. */
  default byte[] encode(V value) {
    var out = new Encoder(32);
    write(value, out);
    return out.toBytes();
  }

  /** Reads what {@link #encode} wrote. */
  default V decode(byte[] bytes) {
    try {
      return read(new Decoder(bytes));
    } catch (ArithmeticException | DateTimeException e) {
      throw new MalformedException("a stored value is out of range: " + e.getMessage());
    }
  }
}
