package dev.holdfast.replication.wire;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Compresses lists of shards' records, which repeat the same few names. */
public final class Deflated {
  private static final int INFLATED_BYTES_MAX = 128 << 20;

  private Deflated() {}

  public static byte[] of(byte[] plain) {
    return drain(new DeflaterInputStream(new ByteArrayInputStream(plain)));
  }

  public static byte[] inflate(byte[] deflated) {
    return drain(new InflaterInputStream(new ByteArrayInputStream(deflated)));
  }

  private static byte[] drain(InputStream in) {
    try (in) {
      return in.readNBytes(INFLATED_BYTES_MAX);
    } catch (IOException e) {
      throw new MalformedException("compressed bytes are damaged: " + e.getMessage());
    }
  }
}
