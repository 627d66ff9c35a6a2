package dev.holdfast.runtime.serving.socket;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.Response;

/**
 * A client's connection, as its entry node sees it. All methods are called on the loop, and none
 * may call back inline. Nothing is sent after a refusal or a close.
 */
public interface SocketClient {
  /** The object has accepted the socket, so complete the handshake with these headers. */
  void accepted(Headers headers);

  /** Answer the handshake with this response, and hang up. */
  void refused(Response response);

  /** Send a message. Its payload may be shared: do not change it. */
  void send(boolean isText, byte[] payload);

  /** Close the socket after what has been sent. */
  void close(int code, String reason);

  /** The node has finished with the oldest of this client's messages, which had this size. */
  void handled(int payloadBytes);

  /**
   * While the node has no room for this object's messages, pass on no more. A client that goes on
   * regardless is closed in the end.
   */
  default void setHeld(boolean isHeld) {}
}
