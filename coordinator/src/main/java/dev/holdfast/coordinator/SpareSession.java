package dev.holdfast.coordinator;

import dev.holdfast.host.thread.Errands;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.ZKClientConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A spare session, for calls that the main one is slow to answer. ZooKeeper's client stays with a
 * paused member for two thirds of its session's time-out, and sleeps for up to two seconds between
 * members. This tries one member after another, each with a new handle, and is shared by all the
 * calls that wait, so that a node's dozens of claims cost the ensemble one session.
 */
final class SpareSession {
  /** How long the main session is given to answer. A claim takes a few milliseconds. */
  static final Duration HEAD_START = Duration.ofMillis(250);

  /** How long a spare session is given to answer, before another is tried. */
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private static final Logger LOG = LoggerFactory.getLogger(SpareSession.class);
  private static final int SESSION_MILLIS = 4000;
  private static final int DOUBLINGS_MAX = 3;

  private final List<String> members;
  private final ZKClientConfig config;
  private final List<ZooKeeper> handles = new ArrayList<>();
  private long openedAt;
  private int turn;
  private int users;

  SpareSession(String servers, ZKClientConfig config) {
    this.config = config;
    var parsed = new ConnectStringParser(servers);
    String chroot = Objects.requireNonNullElse(parsed.getChrootPath(), "");
    members = parsed.getServerAddresses().stream().map(it -> text(it) + chroot).toList();
  }

  /** Whether there is any other member to turn to. */
  boolean exists() {
    return members.size() > 1;
  }

  /**
   * How long to wait, after so many tries. Once every member has been slow, it is the ensemble that
   * is busy, and each new session is more work for it.
   */
  Duration timeout(int tries) {
    return TIMEOUT.multipliedBy(1L << Math.min(tries / members.size(), DOUBLINGS_MAX));
  }

  /**
   * How many members to ask at once, after so many tries. The first to be picked may be the very
   * one that the main session is stuck on, so a second is asked beside it.
   */
  static int breadth(int tries) {
    return tries == 0 ? 2 : 1;
  }

  /** Keeps the session open until the matching {@link #leave}. */
  synchronized void enter() {
    users++;
  }

  synchronized void leave() {
    if (--users == 0) {
      discard();
    }
  }

  /** A session with the member that is {@code offset} places after the one whose turn it is. */
  synchronized Znodes session(int offset) throws KeeperException {
    if (handles.isEmpty() || System.nanoTime() - openedAt > TIMEOUT.toNanos()) {
      discard();
      turn = (turn + 1) % members.size();
      openedAt = System.nanoTime();
    }
    while (handles.size() <= offset) {
      String member = members.get((turn + handles.size()) % members.size());
      try {
        handles.add(new ZooKeeper(member, SESSION_MILLIS, _ -> {}, config));
      } catch (IOException e) {
        LOG.debug("No spare session with {}", member, e);
        throw new KeeperException.ConnectionLossException();
      }
    }
    return new Znodes(handles.get(offset));
  }

  /** Closing waits for the member, which may be the very one that does not answer. */
  private void discard() {
    for (ZooKeeper old : handles) {
      Errands.start(
          "coordinator",
          () -> {
            try {
              old.close();
            } catch (InterruptedException _) {
              Thread.currentThread().interrupt();
            }
          });
    }
    handles.clear();
  }

  private static String text(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
