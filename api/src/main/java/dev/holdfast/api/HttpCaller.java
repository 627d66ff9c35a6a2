package dev.holdfast.api;

/**
 * Durable calls of any method, headers and body, whose handler gets a {@link CallResult}. They are
 * saved, repeated under one {@code Idempotency-Key}, handled once and parked just as {@link Calls}
 * are. Redirects are not followed.
 *
 * @param <M> a {@linkplain Context stored value} that tells the handler what the call was for
 */
public interface HttpCaller<M> {
  /** Starts a call. The {@code memo} is given to the handler, and is not sent. */
  Call start(CallRequest request, M memo);
}
