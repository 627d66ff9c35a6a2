package dev.holdfast.runtime.codec;

import dev.holdfast.replication.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one encoder for each thread, so that a small value allocates nothing but its own bytes. An
 * encoder is out of the pool while it is in use, so uses may nest, and one that throws just loses
 * it.
 */
public final class EncoderPool {
  private static final int CAPACITY_BYTES_MIN = 256;
  private static final int CAPACITY_BYTES_MAX = 32 << 10;

  private static final ThreadLocal<@Nullable Encoder[]> IDLE =
      ThreadLocal.withInitial(() -> new Encoder[1]);

  private EncoderPool() {}

  /** Returns an empty encoder. */
  public static Encoder take() {
    @Nullable Encoder[] idle = IDLE.get();
    Encoder out = idle[0];
    idle[0] = null;
    return out == null ? new Encoder(CAPACITY_BYTES_MIN) : out;
  }

  /** Returns the bytes of an encoder that was taken, which must not be used again. */
  public static byte[] finish(Encoder out) {
    byte[] bytes = out.toBytes();
    // A full encoder has given its buffer away, and one that has grown large would never shrink.
    if (bytes.length < out.capacity() && out.capacity() <= CAPACITY_BYTES_MAX) {
      IDLE.get()[0] = out.truncate(0);
    }
    return bytes;
  }
}
