package dev.holdfast.runtime.port;

/** An HTTP response with a JSON body, or an empty one. The body may be shared: do not change it. */
public record Response(int status, byte[] body) {
  /** Returns the {@code Content-Type} of a body that is not empty. */
  public String contentType() {
    return status >= 400 ? "application/problem+json" : "application/json";
  }

  /** Returns whether the response should carry {@code Retry-After}. */
  public boolean retryable() {
    return status == 429 || status == 503;
  }
}
