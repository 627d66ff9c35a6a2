package dev.holdfast.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Gathers the pieces of one HTTP body. What is past the bound is dropped. */
public final class BodyBuffer {
  private static final int BYTES_MAX = 64 << 20;

  private static final int QUOTED_BYTES_MAX = 16 * 1024;

  private byte[] bytes = new byte[256];
  private int length;

  public void append(ByteBuf piece) {
    int count = Math.min(piece.readableBytes(), BYTES_MAX - length);
    if (length + count > bytes.length) bytes = Arrays.copyOf(bytes, 2 * (length + count));
    piece.getBytes(piece.readerIndex(), bytes, length, count);
    length += count;
  }

  public void clear() {
    length = 0;
  }

  public Body parse() {
    return Body.parse(bytes, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, Math.min(length, QUOTED_BYTES_MAX), UTF_8);
  }
}
