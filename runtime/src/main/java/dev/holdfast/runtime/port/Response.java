package dev.holdfast.runtime.port;

import dev.holdfast.api.Headers;

/**
 * An HTTP response with the headers that its handler gave it. The body may be shared: do not change
 * it.
 */
public record Response(int status, byte[] body, Headers headers) {
  /** A response whose body is JSON or empty. */
  public Response(int status, byte[] body) {
    this(status, body, Headers.NONE);
  }

  /** Returns the size of its body and headers. */
  public int sizeBytes() {
    return body.length + headers.sizeBytes();
  }

  /** Returns the {@code Content-Type} of a body that is not empty, unless a header gives it. */
  public String contentType() {
    return status >= 400 ? "application/problem+json" : "application/json";
  }

  /** Returns whether the response should carry {@code Retry-After}. */
  public boolean retryable() {
    return status == 429 || status == 503;
  }
}
