package dev.holdfast.runtime.json;

/** The fast path gives up. This says nothing of whether the input is valid. */
final class UnusualJson extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnusualJson() {
    super(null, null, false, false);
  }
}
