package dev.holdfast.api;

import java.time.Duration;

/**
 * A reply that has been {@linkplain Context#defer put off}. A handler returns it to keep its client
 * waiting, and a later turn {@linkplain Context#reply gives} the answer.
 *
 * <p>It is a stored value, so the object may keep it in its state or in a call's memo. Any handler
 * of the same object may return it again, even a {@code GET}'s, for an hour after it was made. That
 * client then gets the same answer.
 *
 * @param id opaque text, which is the same under every owner
 */
public record PendingReply(String id) implements Reply {
  /** No reply may be put off for longer, since its request's key must outlive the wait. */
  public static final Duration DEADLINE_MAX = Duration.ofMinutes(30);

  /** Returns 202, which no client sees. */
  @Override
  public int status() {
    return 202;
  }
}
