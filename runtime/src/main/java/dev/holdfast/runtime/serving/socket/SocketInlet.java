package dev.holdfast.runtime.serving.socket;

/** A socket's object, as its client's connection sees it. For the loop only. */
public interface SocketInlet {
  /**
   * Passes on a message from a client whose socket has been accepted. The caller must bound those
   * that it has not seen {@linkplain SocketClient#handled handled}.
   */
  void receive(boolean isText, byte[] payload);

  /** The client has closed the socket, or has gone. */
  void close();
}
