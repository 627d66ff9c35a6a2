package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.EntrySocket;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's two-way WebSocket. It stays on the node that it was opened on, so if that node
 * crashes, the socket is closed with the code 1006.
 */
public final class TestSocket {
  private static final int LOST = 1006;

  private final Stage stage;
  private final NodeProcess process;
  private final Consumer<Consumer<Node>> connection;
  private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
  private @Nullable ObjectAddress object;
  private @Nullable EntrySocket socket;
  private @Nullable Answer handshake;
  private int closeCode;

  TestSocket(Stage stage, String path) {
    this.stage = stage;
    switch (stage.route("GET", path, new byte[0], stage.headers())) {
      case Routed.ToSocket routed -> {
        object = routed.object();
        process = stage.anyNodeButOwnerOf(routed.object());
        connection = process.connect();
        connection.accept(node -> socket = node.openSocket(routed, new Client()));
      }
      case Routed.Refused(var problem) -> {
        process = stage.anyNode();
        connection = process.connect();
        handshake = Answer.of(problem);
      }
      default -> throw new IllegalArgumentException(path + " is no route to a socket");
    }
    stage.await(() -> handshake != null, "the handshake of " + path);
  }

  /** Returns the answer to the handshake: 101, or the refusal. */
  public Answer handshake() {
    return Objects.requireNonNull(handshake);
  }

  /** Sends a {@code String} as text, a {@code byte[]} as binary, and any other value as JSON. */
  public void send(Object message) {
    if (!isOpen()) {
      throw new AssertionError("the socket is not open: " + this);
    }
    byte[] payload = message instanceof byte[] raw ? raw.clone() : Exchange.toJson(message);
    if (payload.length > EntrySocket.MESSAGE_BYTES_MAX) {
      throw new IllegalArgumentException("a node would close the socket for so large a message");
    }
    connection.accept(
        _ -> Objects.requireNonNull(socket).receive(!(message instanceof byte[]), payload));
  }

  /** Lets time pass until there is a message that this has not yet returned. */
  public byte[] nextBytes() {
    stage.await(() -> !unread.isEmpty() || !isOpen(), "a message from " + object);
    if (unread.isEmpty()) {
      throw new AssertionError("the socket is not open: " + this);
    }
    return unread.remove();
  }

  /** Like {@link #nextBytes}, for text. */
  public String next() {
    return new String(nextBytes(), UTF_8);
  }

  /** Like {@link #nextBytes}, for JSON. */
  public <T> T next(Class<T> type) {
    return Json.read(nextBytes(), type);
  }

  /** Returns whether a message has come that has not been read. It lets no time pass. */
  public boolean hasNext() {
    return !unread.isEmpty();
  }

  /** Lets time pass until the socket is closed, and returns the code. */
  public int awaitClose() {
    stage.await(() -> !isOpen(), "the close of a socket to " + object);
    return closeCode == 0 ? LOST : closeCode;
  }

  /** Closes the socket, as a client would. */
  public void close() {
    if (isOpen()) {
      closeCode = 1000;
      connection.accept(_ -> Objects.requireNonNull(socket).close());
    }
  }

  /** Cuts the power of the socket's node, and returns once that has caught up again. */
  public void crashNode() {
    stage.crash(process);
  }

  /** Returns whether it was accepted, and has not been closed or lost. */
  public boolean isOpen() {
    return handshake().status() == 101 && closeCode == 0 && !process.isDead();
  }

  @Override
  public String toString() {
    return "TestSocket[handshake=%s, closeCode=%d]".formatted(handshake, closeCode);
  }

  @Nullable ObjectAddress object() {
    return object;
  }

  private final class Client implements SocketClient {
    @Override
    public void accepted(Headers headers) {
      handshake = new Answer(101, "", headers, new byte[0]);
    }

    @Override
    public void refused(Response response) {
      handshake = Answer.of(response);
    }

    @Override
    public void send(boolean isText, byte[] payload) {
      unread.add(payload.clone());
    }

    @Override
    public void close(int code, String reason) {
      closeCode = code;
    }

    @Override
    public void handled(int payloadBytes) {}
  }
}
