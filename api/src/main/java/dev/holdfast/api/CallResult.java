package dev.holdfast.api;

/** How a call of an {@link HttpCaller} ended. */
public sealed interface CallResult {
  /**
   * Returns false only if every attempt either never left, or was refused with a 4xx status. So it
   * is true after a time-out, a 5xx or a change of owner, even if the last attempt got a 4xx.
   */
  boolean mayHaveTakenEffect();

  /** The service gave a status that its {@linkplain Destination#answers destination} accepts. */
  non-sealed interface Answered extends CallResult {
    /** Returns the HTTP status. */
    int status();

    /** Returns the headers. */
    Headers headers();

    /** Returns the body, decompressed if need be. */
    byte[] bytes();

    /**
     * Reads the body as JSON, or throws {@link IllegalArgumentException}. Unlike the answer type of
     * {@link Calls}, this type is not compared between versions of the application.
     */
    <B> B body(Class<B> type);
  }

  /**
   * The call's {@linkplain CallRequest#withDeadline deadline} passed without an answer.
   *
   * @param lastFailure for people, such as {@code status 503}. It is empty if none is known.
   */
  record Expired(boolean mayHaveTakenEffect, String lastFailure) implements CallResult {}
}
