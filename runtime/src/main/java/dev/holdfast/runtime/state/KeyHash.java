package dev.holdfast.runtime.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Hashes keys eight bytes at a time. Clients choose some keys, so a table of them takes a seed that
 * they cannot know: with a fixed function they could make all of theirs collide.
 */
public record KeyHash(long seed) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ODD = 0x9E3779B97F4A7C15L;

  long of(Key key) {
    return of(key.bytes());
  }

  /** Returns a hash of which any part is as good as any other. */
  public long of(byte[] bytes) {
    return of(bytes, 0);
  }

  /** The same, of the bytes from an offset on. */
  long of(byte[] bytes, int from) {
    long hash = fold(seed ^ (bytes.length - from));
    for (int at = from; at + Long.BYTES < bytes.length; at += Long.BYTES) {
      hash = fold(hash ^ (long) WORDS.get(bytes, at));
    }
    return fold(fold(hash ^ lastWord(bytes, from)) ^ seed);
  }

  private static long lastWord(byte[] bytes, int from) {
    if (bytes.length - from >= Long.BYTES) {
      return (long) WORDS.get(bytes, bytes.length - Long.BYTES);
    }
    long word = 0;
    for (int at = from; at < bytes.length; at++) {
      word = word << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return word;
  }

  /** Both halves of the product, so that every bit of the input reaches every bit of the result. */
  private static long fold(long value) {
    return value * ODD ^ Math.unsignedMultiplyHigh(value, ODD);
  }
}
