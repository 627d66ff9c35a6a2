package dev.holdfast.server.store;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A part of the database that holds one copy of one shard: the keys that begin with its number. */
record Space(int number) {
  static final int PREFIX_BYTES = Integer.BYTES;

  /** Holds no shard, but the catalog. */
  static final Space CATALOG = new Space(0);

  /** Is always empty, and is above all spaces that are in use. */
  static final Space UNUSED = new Space(Integer.MAX_VALUE - 1);

  Space next() {
    return new Space(Math.incrementExact(number));
  }

  byte[] start() {
    return qualify(new byte[0]);
  }

  byte[] end() {
    return next().start();
  }

  byte[] qualify(byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length).putInt(number).put(key).array();
  }

  static byte[] unqualify(byte[] key) {
    return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
  }

  /**
   * Returns the least key above all that begin like a qualified key's first {@code length} bytes.
   */
  static byte[] pastPrefix(byte[] key, int length) {
    int kept = length;
    while (key[kept - 1] == (byte) 0xFF) {
      kept--; // It stops at the latest in the space's number, which is not negative.
    }
    byte[] past = Arrays.copyOf(key, kept);
    past[kept - 1]++;
    return past;
  }
}
