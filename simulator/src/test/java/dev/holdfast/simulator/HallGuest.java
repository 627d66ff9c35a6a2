package dev.holdfast.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.EntrySocket;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client with one socket to a {@link Hall}, which notes all that it is told. */
final class HallGuest implements SocketClient {
  /** Its messages, without their padding. */
  final List<String> heard = new ArrayList<>();

  int status;
  int closeCode;

  private final Consumer<Consumer<Node>> connection;
  private final ArrayDeque<String> unsent = new ArrayDeque<>();
  private @Nullable EntrySocket socket;
  private boolean isHeld;

  HallGuest(NodeProcess process, Routed.ToSocket route) {
    connection = process.connect();
    connection.accept(node -> socket = node.openSocket(route, this));
  }

  void say(String text) {
    connection.accept(_ -> {
      unsent.add(text);
      passOn();
    });
  }

  private void passOn() {
    while (!isHeld && !unsent.isEmpty()) {
      Objects.requireNonNull(socket).receive(true, unsent.remove().getBytes(UTF_8));
    }
  }

  /** A client that has hung up cannot be held back, so all that it sent before still comes. */
  void hangUpAfter(int count, String text) {
    connection.accept(_ -> {
      for (int i = 0; i < count; i++) {
        Objects.requireNonNull(socket).receive(true, text.getBytes(UTF_8));
      }
    });
    leave();
  }

  void leave() {
    connection.accept(_ -> Objects.requireNonNull(socket).close());
  }

  @Override
  public void accepted(Headers headers) {
    status = 101;
  }

  @Override
  public void refused(Response response) {
    status = response.status();
  }

  @Override
  public void send(boolean isText, byte[] payload) {
    heard.add(new String(payload, UTF_8).trim());
  }

  @Override
  public void close(int code, String reason) {
    closeCode = code;
  }

  @Override
  public void handled(int payloadBytes) {}

  @Override
  public void setHeld(boolean isHeld) {
    this.isHeld = isHeld;
    connection.accept(_ -> passOn());
  }
}
