package dev.holdfast.runtime.app;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** A body in {@code gzip} or {@code deflate}. No JSON begins as either does, in any charset. */
final class CompressedJson {
  private static final int GZIP = 0x1f8b;
  private static final int ZLIB = 0x78;
  private static final int ZLIB_CHECK = 31;

  private CompressedJson() {}

  /** Returns any other body as it is. The limit on a body holds for what it expands to. */
  static byte[] expand(byte[] body) {
    int head = body.length < 2 ? 0 : (body[0] & 0xff) << 8 | (body[1] & 0xff);
    if (head != GZIP && (head >> 8 != ZLIB || head % ZLIB_CHECK != 0)) {
      return body;
    }
    var packed = new ByteArrayInputStream(body);
    try (InputStream in =
        head == GZIP ? new GZIPInputStream(packed) : new InflaterInputStream(packed)) {
      byte[] plain = in.readNBytes(Router.BODY_BYTES_MAX + 1);
      if (plain.length > Router.BODY_BYTES_MAX) {
        throw new IllegalArgumentException("The body has over 1 MiB once it is decompressed.");
      }
      return plain;
    } catch (IOException _) {
      throw new IllegalArgumentException("The body is compressed, and is damaged or cut short.");
    }
  }
}
