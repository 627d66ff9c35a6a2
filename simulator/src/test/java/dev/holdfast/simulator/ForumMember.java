package dev.holdfast.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.forum.Line;
import dev.holdfast.forum.Words;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.EntrySocket;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client with one socket to a forum, which notes all that it says and hears. */
final class ForumMember implements SocketClient {
  final String forum;
  final String name;
  final List<Line> heard = new ArrayList<>();
  int said;
  long lastedThrough;

  private final NodeProcess process;
  private final Consumer<Consumer<Node>> connection;
  private @Nullable EntrySocket socket;
  private boolean isAccepted;
  private boolean isLeaving;
  private boolean wasDismissed;

  ForumMember(String forum, String name, NodeProcess process, Routed.ToSocket route) {
    this.forum = forum;
    this.name = name;
    this.process = process;
    connection = process.connect();
    connection.accept(node -> socket = node.openSocket(route, this));
  }

  boolean isOpen() {
    return isAccepted && !isGone();
  }

  boolean isGone() {
    return isLeaving || wasDismissed || process.isDead();
  }

  long lastHeard() {
    return heard.isEmpty() ? 0 : heard.getLast().number();
  }

  void say() {
    send(Integer.toString(++said));
  }

  void glance() {
    send(Words.GLANCE);
  }

  void askToBeKicked() {
    send(Words.KICK);
    isLeaving = true;
  }

  void leave() {
    isLeaving = true;
    connection.accept(_ -> Objects.requireNonNull(socket).close());
  }

  @Override
  public void accepted(Headers headers) {
    Promise.SOCKETS.check(!isAccepted && !wasDismissed, () -> name + " was answered twice");
    isAccepted = true;
  }

  @Override
  public void refused(Response response) {
    Promise.SOCKETS.check(!isAccepted && !wasDismissed, () -> name + " was answered twice");
    Promise.SOCKETS.check(
        response.retryable() || response.status() == 403, () -> name + " got " + response);
    wasDismissed = true;
  }

  @Override
  public void send(boolean isText, byte[] payload) {
    Promise.SOCKETS.check(isAccepted && !wasDismissed, () -> name + " got a message while shut");
    heard.add(Line.parse(new String(payload, UTF_8)));
  }

  @Override
  public void close(int code, String reason) {
    Promise.SOCKETS.check(code != 1011 && !wasDismissed, () -> name + " was closed with " + code);
    wasDismissed = true;
  }

  @Override
  public void handled(int payloadBytes) {}

  private void send(String text) {
    connection.accept(_ -> Objects.requireNonNull(socket).receive(true, text.getBytes(UTF_8)));
  }
}
