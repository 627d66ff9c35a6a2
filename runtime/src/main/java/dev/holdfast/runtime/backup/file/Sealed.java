package dev.holdfast.runtime.backup.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Compressed bytes behind their lengths and a checksum. That covers the file's name too, so a file
 * that was copied over another is noticed.
 */
public final class Sealed {
  static final int PREFIX_BYTES = 3 * Integer.BYTES;

  /** Far more than any has. */
  static final int BYTES_MAX = 256 << 20;

  private Sealed() {}

  /** Seals bytes for the file {@code name}. */
  public static byte[] seal(String name, byte[] plain, Compression compression) {
    byte[] packed = compression.compress(plain);
    var out = ByteBuffer.allocate(PREFIX_BYTES + packed.length);
    out.putInt(checksumOf(name, plain.length, packed));
    return out.putInt(packed.length).putInt(plain.length).put(packed).array();
  }

  /** Reads a file that is one sealed run of bytes, to be {@linkplain #open opened}. */
  public static byte[] fetch(Bucket bucket, String name) throws IOException {
    return fetch(bucket, name, 0, BYTES_MAX);
  }

  static byte[] fetch(Bucket bucket, String name, long offset, int length) throws IOException {
    return requireFound(name, bucket.get(name, offset, length));
  }

  /** Returns the length of the sealed bytes with which {@code start} begins. */
  static int lengthOf(String name, byte[] start) throws DamagedFileException {
    int length = start.length < PREFIX_BYTES ? -1 : ByteBuffer.wrap(start).getInt(Integer.BYTES);
    if (length < 0 || length > BYTES_MAX) {
      throw new DamagedFileException(name, "is damaged: a length in it is wrong");
    }
    return PREFIX_BYTES + length;
  }

  /** Checks and expands what was read of a file, which is null if that is missing. */
  public static byte[] open(String name, byte @Nullable [] found, Compression compression)
      throws DamagedFileException {
    byte[] bytes = requireFound(name, found);
    int length = lengthOf(name, bytes);
    if (length > bytes.length) {
      throw new DamagedFileException(name, "is damaged: it ends too soon");
    }
    var in = ByteBuffer.wrap(bytes);
    int plainBytes = in.getInt(2 * Integer.BYTES);
    byte[] packed = Arrays.copyOfRange(bytes, PREFIX_BYTES, length);
    if (in.getInt(0) != checksumOf(name, plainBytes, packed)) {
      throw new DamagedFileException(name, "is damaged: its checksum is wrong");
    }
    return compression.expand(packed, plainBytes);
  }

  private static byte[] requireFound(String name, byte @Nullable [] bytes)
      throws DamagedFileException {
    if (bytes == null) {
      throw new DamagedFileException(name, "is missing");
    }
    return bytes;
  }

  private static int checksumOf(String name, int plainBytes, byte[] packed) {
    var checksum = new CRC32C();
    checksum.update((name + " " + plainBytes).getBytes(UTF_8));
    checksum.update(packed);
    return (int) checksum.getValue();
  }
}
