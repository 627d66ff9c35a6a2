package dev.holdfast.server.socket;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The half of a {@link SocketConnection} that lives on the node's loop. */
final class NodeEnd implements SocketClient {
  private final SocketThread thread;
  private final SocketConnection connection;
  private @Nullable SocketInlet socket;
  private boolean hasOverflowed;

  NodeEnd(SocketThread thread, SocketConnection connection) {
    this.thread = thread;
    this.connection = connection;
  }

  void open(Function<SocketClient, SocketInlet> opener) {
    socket = opener.apply(this);
  }

  void receive(boolean isText, byte[] payload) {
    Objects.requireNonNull(socket).receive(isText, payload);
  }

  void onClientClosed() {
    Objects.requireNonNull(socket).close();
  }

  @Override
  public void accepted(Headers headers) {
    thread.fromNode(() -> connection.accept(headers));
  }

  @Override
  public void refused(Response response) {
    thread.fromNode(() -> connection.refuse(response));
  }

  /** Once one message is dropped so are all, since a socket that stays open must have no gap. */
  @Override
  public void send(boolean isText, byte[] payload) {
    if (!hasOverflowed && !thread.queue(connection, isText, payload)) {
      hasOverflowed = true;
      close(WebSocketCloseStatus.TRY_AGAIN_LATER.code(), "This node has too much to send.");
    }
  }

  @Override
  public void close(int code, String reason) {
    thread.fromNode(() -> connection.close(code, reason));
  }

  @Override
  public void handled(int payloadBytes) {
    if (connection.window().onHandled(payloadBytes)) {
      thread.fromNode(connection::resume);
    }
  }

  @Override
  public void setHeld(boolean isHeld) {
    connection.window().setHeld(isHeld);
    if (!isHeld) {
      thread.fromNode(connection::resume);
    }
  }
}
