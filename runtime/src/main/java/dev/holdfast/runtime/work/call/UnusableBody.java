package dev.holdfast.runtime.work.call;

import java.nio.charset.StandardCharsets;

/** Why an answer came with no body that a handler may be given. Only Void can be read from it. */
enum UnusableBody {
  OVERSIZED("the service's answer is larger than 1 MiB"),
  UNPROVEN("the service's answer has no length, and may have been cut off");

  /** Is parked and passed on in place of either. It is not JSON. */
  static final byte[] STAND_IN = "over 1 MiB".getBytes(StandardCharsets.US_ASCII);

  /** Some ten seconds' worth, so that a large error page that passes does not end a call. */
  private static final int OVERSIZED_UNTIL_PARKED = 10;

  /** Some minutes' worth, since a gateway that is failing may really cut its answers off. */
  private static final int UNPROVEN_UNTIL_PARKED = 100;

  private final String words;

  UnusableBody(String words) {
    this.words = words;
  }

  String words() {
    return words;
  }

  /** Returns whether a call that has had so many such answers is left to an operator. */
  boolean parks(StoredCall call, int answers) {
    return switch (this) {
      case OVERSIZED -> answers >= OVERSIZED_UNTIL_PARKED;
      case UNPROVEN ->
          answers >= UNPROVEN_UNTIL_PARKED && call.deadlineMillis() == CallOptions.NO_DEADLINE;
    };
  }
}
