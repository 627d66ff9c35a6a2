package dev.holdfast.api;

/**
 * A WebSocket that an object has {@linkplain Sockets#accept accepted}. It is a stored value, and is
 * also the reply that completes its handshake. To agree to a subprotocol, return it {@linkplain
 * #withHeader with} a {@code Sec-WebSocket-Protocol} header.
 *
 * @param id opaque text, which is the same under every owner and may be a map's key
 */
public record Socket(String id) implements Reply {
  /** Returns 101. */
  @Override
  public int status() {
    return 101;
  }
}
