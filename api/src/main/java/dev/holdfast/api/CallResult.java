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
     * Reads the body as JSON, in its declared charset if it is not UTF-8, or throws {@link
     * IllegalArgumentException}. Unlike the answer type of {@link Calls}, this type is not compared
     * between versions of the application.
     */
    <B> B body(Class<B> type);
  }

  /**
   * The call's {@linkplain CallRequest#withDeadline deadline} passed with no answer to handle, or
   * an operator has ended the call, even one that had none.
   *
   * @param mayHaveBeenAnswered false only if it is certain that no attempt got an answer within its
   *     time-out. It is true if one may have been lost, as with a former owner or a broken
   *     connection, or came and could not be used.
   * @param lastFailure for people, such as {@code status 503}. It is empty if none is known.
   */
  record Expired(boolean mayHaveTakenEffect, boolean mayHaveBeenAnswered, String lastFailure)
      implements CallResult {}
}
