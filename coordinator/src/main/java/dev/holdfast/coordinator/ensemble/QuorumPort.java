package dev.holdfast.coordinator.ensemble;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.zookeeper.server.quorum.Leader;
import org.jspecify.annotations.Nullable;

/**
 * A leader's listener under TLS. It yields only members, because the leader gives a thread to each
 * connection that it accepts.
 */
final class QuorumPort extends ServerSocket {
  private final ServerSocket listener;
  private final Handshakes handshakes;

  /** Each of these is a member's, and the leader takes them as they come. */
  private final Queue<Socket> members = new ArrayDeque<>();

  private @Nullable IOException failure;

  private QuorumPort(ServerSocket listener, Acquaintances known) throws IOException {
    handshakes = new Handshakes(known);
    this.listener = listener;
  }

  /** Puts one in front of each listener of a new leader. */
  @SuppressWarnings("unchecked")
  static void installIn(Leader leader, Acquaintances known) throws IOException {
    var listeners = (List<ServerSocket>) Internals.read(leader, "serverSockets");
    for (int i = 0; i < listeners.size(); i++) {
      var port = new QuorumPort(listeners.get(i), known);
      listeners.set(i, port);
      Thread.ofPlatform().name("quorum-port").daemon().start(port::listen);
    }
  }

  @Override
  public synchronized Socket accept() throws IOException {
    while (failure == null && members.isEmpty()) {
      try {
        wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new SocketException("interrupted while waiting for a member");
      }
    }
    if (failure != null) {
      throw failure;
    }
    return members.remove();
  }

  @Override
  public SocketAddress getLocalSocketAddress() {
    return listener.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    super.close();
    listener.close();
  }

  private void listen() {
    try {
      while (true) {
        handshakes.begin(listener.accept(), this::offer);
      }
    } catch (IOException e) {
      end(e);
    }
  }

  private synchronized void offer(Socket member) {
    if (failure == null) {
      members.add(member);
      notifyAll();
    } else {
      Handshakes.close(member);
    }
  }

  private synchronized void end(IOException cause) {
    failure = cause;
    notifyAll();
    members.forEach(Handshakes::close);
  }
}
