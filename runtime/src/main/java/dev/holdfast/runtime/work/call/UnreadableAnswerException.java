package dev.holdfast.runtime.work.call;

/** A service's answer is not of the type that its caller declared, so it is no answer at all. */
final class UnreadableAnswerException extends Exception {
  UnreadableAnswerException(IllegalArgumentException cause) {
    super(cause.getMessage(), null, false, false);
  }
}
