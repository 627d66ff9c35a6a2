package dev.holdfast.runtime.serving.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.object.turn.Turn;
import java.util.function.BiConsumer;

/** What an author does with the sockets of one object, and the handlers of its instance. */
record ObjectSockets(
    Turn turn, ShardSockets shard, String family, BiConsumer<Socket, SocketMessage> onMessage)
    implements Sockets {
  /** An object declares its sockets once, so the instance knows them under this fixed name. */
  static final String DECLARATION = "sockets";

  static final int REASON_BYTES_MAX = 123;

  /** Within a turn: returns what the object's constructor has declared. */
  static ObjectSockets of(Turn turn) {
    return turn.instance().handler(ObjectSockets.class, DECLARATION);
  }

  @Override
  public Socket accept() {
    return SocketTurn.of(turn, shard).accept().toSocket();
  }

  @Override
  public void send(Socket socket, Object message) {
    SocketId id = SocketId.of(socket);
    send(id.session(), id.number(), message);
  }

  @Override
  public void sendToAll(Object message) {
    send(Directive.ALL, Directive.ALL, message);
  }

  @Override
  public void close(Socket socket, int code, String reason) {
    boolean isStandard = (code >= 1000 && code <= 1003) || (code >= 1007 && code <= 1014);
    if (!isStandard && (code < 3000 || code > 4999)) {
      throw new IllegalArgumentException("a socket cannot be closed with the code " + code);
    }
    if (reason.getBytes(UTF_8).length > REASON_BYTES_MAX) {
      throw new IllegalArgumentException("a reason may have " + REASON_BYTES_MAX + " bytes");
    }
    SocketTurn.of(turn, shard).close(SocketId.of(socket), code, reason);
  }

  private void send(long session, long socket, Object message) {
    byte[] payload =
        switch (message) {
          case String text -> text.getBytes(UTF_8);
          // The object may change its array while the message waits at the gate.
          case byte[] bytes -> bytes.clone();
          default -> Json.write(message);
        };
    if (payload.length > EntrySocket.MESSAGE_BYTES_MAX) {
      throw new IllegalArgumentException(
          "a socket's message may have " + EntrySocket.MESSAGE_BYTES_MAX + " bytes");
    }
    boolean isText = !(message instanceof byte[]);
    SocketTurn.of(turn, shard).send(new Directive.Send(session, socket, isText, payload));
  }
}
