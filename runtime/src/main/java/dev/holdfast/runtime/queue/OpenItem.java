package dev.holdfast.runtime.queue;

import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A timer, a call or a message that has not finished, as an operator is shown it.
 *
 * @param name of a timer, the id of a call, or the receiver of a message
 * @param time when a timer is due or a call was made
 * @param content a call's request or a message's value, decoded
 */
public record OpenItem(
    String name,
    String state,
    @Nullable Instant time,
    int failures,
    String detail,
    @Nullable Object content) {
  private static final int CONTENT_BYTES_MAX = 4096;

  /** Decodes an item's content, unless a page of such items would be too large to send. */
  public static @Nullable Object contentOf(
      byte[] stored, Function<byte[], @Nullable Object> decoder) {
    return stored.length > CONTENT_BYTES_MAX
        ? "(" + stored.length + " bytes)"
        : decoder.apply(stored);
  }
}
