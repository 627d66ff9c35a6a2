package dev.holdfast.runtime.app;

/** Ends the handling of a malformed request. It is the client's fault, so it has no stack trace. */
public final class BadRequest extends RuntimeException {
  private final String detail;

  /** {@code detail} is what to tell the client. */
  public BadRequest(String detail) {
    super(detail, null, false, false);
    this.detail = detail;
  }

  /** Returns what to tell the client. */
  public String detail() {
    return detail;
  }
}
