package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;

/**
 * The file that says from which moment on a backup is whole. It is written before a removal, if it
 * fits.
 */
public final class Horizon {
  /** The file's name. */
  public static final String NAME = "horizon";

  private Horizon() {}

  /** Returns 0 if nothing has been removed. */
  public static long of(Bucket bucket, Compression compression) throws IOException {
    return read(NAME, bucket, compression);
  }

  static long read(String name, Bucket bucket, Compression compression) throws IOException {
    byte[] bytes = bucket.get(name, 0, 1024);
    try {
      return bytes == null ? 0 : new Decoder(Sealed.open(name, bytes, compression)).number();
    } catch (DamagedFileException _) {
      return 0; // No moment is made from it.
    }
  }

  /** Records the horizon. */
  public static void write(Bucket bucket, Compression compression, long millis) throws IOException {
    bucket.put(NAME, encode(NAME, compression, millis));
  }

  static byte[] encode(String name, Compression compression, long millis) {
    return Sealed.seal(name, new Encoder().number(millis).toBytes(), compression);
  }
}
