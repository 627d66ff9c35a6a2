package dev.holdfast.faults.load.forums;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.Conversation;
import dev.holdfast.faults.http.Watcher;
import dev.holdfast.forum.Line;
import dev.holdfast.forum.Words;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A client with one socket to a forum. One thread at a time may use it. */
final class Member {
  private final long start = Time.now();
  private final String node;
  private final String forum;
  private final String name;
  private final Deque<String> heard = new ConcurrentLinkedDeque<>();
  private final Watcher socket;
  private int said;

  Member(Node node, String forum, String name) {
    this.node = node.name();
    this.forum = forum;
    this.name = name;
    socket =
        Watcher.at(
            node.http(),
            "/forums/" + forum + "/live/" + name,
            it -> heard.add(new String(it, UTF_8)));
  }

  String forum() {
    return forum;
  }

  boolean isConnected() {
    return socket.isOpen();
  }

  /** A forum's first message to a socket is that of its opening. */
  boolean isAccepted() {
    return !heard.isEmpty();
  }

  void say() {
    socket.send(Integer.toString(++said));
  }

  void glance() {
    socket.send(Words.GLANCE);
  }

  void askToBeKicked() {
    socket.send(Words.KICK);
  }

  boolean hasHeardItself() {
    return heard.stream()
        .anyMatch(it -> it.endsWith(" " + Line.Kind.SAID + " " + name + " " + said));
  }

  boolean hasHeard(long number) {
    return Line.parse(heard.getLast()).number() >= number;
  }

  /**
   * Hangs up, and returns the record. {@code lastedThrough} counts only if it is still connected.
   */
  Conversation leave(long lastedThrough) {
    long through = isConnected() ? lastedThrough : 0;
    socket.close();
    return new Conversation(
        start, Time.now(), node, forum, name, said, through, String.join(Line.SEPARATOR, heard));
  }
}
