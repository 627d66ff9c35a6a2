package dev.holdfast.api;

/** A whole message that a client has sent on its {@link Socket}. */
public interface SocketMessage {
  /** Returns whether it was sent as text, and not as binary. */
  boolean isText();

  /** Returns a copy of its bytes. */
  byte[] bytes();

  /** Returns its bytes as UTF-8. */
  String text();

  /**
   * Reads it as JSON, as {@link Request#body} does. If it is malformed, this ends the turn by
   * throwing, and the socket is closed with the code 1007 and the reason.
   */
  <B> B body(Class<B> type);
}
