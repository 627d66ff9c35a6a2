package dev.holdfast.runtime.serving.socket;

/** One socket on its entry node, through which its client reaches the object. For the loop only. */
public final class EntrySocket implements SocketInlet {
  /** No message is larger, in either direction. */
  public static final int MESSAGE_BYTES_MAX = 1 << 20;

  final SocketClient client;
  final long beganAtNanos;

  /** The number of the input that asked for it. */
  long handshake;

  /** What the object calls it, or 0 until it is accepted. */
  long number;

  boolean hasEnded;

  private final EntrySession session;

  EntrySocket(EntrySession session, SocketClient client, long nowNanos) {
    this.session = session;
    this.client = client;
    beganAtNanos = nowNanos;
  }

  @Override
  public void receive(boolean isText, byte[] payload) {
    if (!hasEnded && number != 0) {
      session.receive(this, new Input.Data(number, isText, payload));
    }
  }

  @Override
  public void close() {
    session.onClientClosed(this);
  }
}
