package dev.holdfast.server.link;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Network.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one node. When both ends dial at once there are two connections for a while: both
 * ends then pick the same one to send on, and the other closes for lack of use.
 */
final class Link {
  /** Above this backlog, new work is turned away at its source. */
  static final long ROOM_BYTES = 2 << 20;

  /** Above these, frames are dropped: replication's only at twice as much. */
  static final long BACKLOG_BYTES_MAX = 24 << 20;

  static final long WAITING_BYTES_MAX = 4 << 20;

  private static final long ROOM_WITH_APPENDS_BYTES = BACKLOG_BYTES_MAX - Network.FRAME_BYTES_MAX;

  private static final byte REPLICATION = 0;
  private static final long REDIAL_NANOS_MIN = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long REDIAL_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(200);

  private final Links links;
  private final NodeId node;
  private final Lane lane;
  private final boolean prefersOwnDial;

  /** Oldest first. */
  private final List<PeerConnection> open = new ArrayList<>();

  private final List<byte[]> waiting = new ArrayList<>();
  private long waitingBytes;
  private @Nullable PeerConnection best;
  private boolean dialling;
  private long redialNanos;

  Link(Links links, NodeId self, NodeId node, Lane lane) {
    this.links = links;
    this.node = node;
    this.lane = lane;
    this.prefersOwnDial = self.compareTo(node) < 0;
  }

  NodeId node() {
    return node;
  }

  Lane lane() {
    return lane;
  }

  boolean hasRoom() {
    return hasRoomForAppends()
        || (best != null
            && best.runtimeBytes() < ROOM_BYTES
            && best.backlogBytes() < ROOM_WITH_APPENDS_BYTES);
  }

  static boolean isReplication(byte[] frame) {
    return frame[0] == REPLICATION;
  }

  boolean hasRoomForAppends() {
    return (best == null ? waitingBytes : best.backlogBytes()) < ROOM_BYTES;
  }

  boolean speaks(int linkVersion) {
    return best != null && best.decoder.version() >= linkVersion;
  }

  boolean isReceiving() {
    return open.stream().anyMatch(PeerConnection::isReceiving);
  }

  /** Returns false if the link is too full for the frame. */
  boolean send(byte[] frame, boolean isAwaited) {
    // Forwarded traffic must not crowd out the appends and heartbeats that would drain it.
    int allowance = isReplication(frame) ? 2 : 1;
    if (best != null) {
      if (best.backlogBytes() >= allowance * BACKLOG_BYTES_MAX) {
        return false;
      }
      best.send(frame, isAwaited);
      return true;
    }
    if (waitingBytes >= allowance * WAITING_BYTES_MAX) {
      return false;
    }
    waiting.add(frame);
    waitingBytes += frame.length;
    if (!dialling) {
      dialling = true;
      links.dial(this, redialNanos);
    }
    return true;
  }

  void onOpened(PeerConnection connection) {
    if (connection.wasDialled()) {
      dialling = false;
    }
    redialNanos = 0;
    open.add(connection);
    chooseBest();
    if (best != null) {
      for (byte[] frame : waiting) {
        best.send(frame, true);
      }
      forgetWaiting();
    }
  }

  void onLeaving(PeerConnection connection) {
    open.remove(connection);
    chooseBest();
  }

  void onClosed(PeerConnection connection) {
    if (!connection.wasGreeted()) {
      onDialFailed();
      return;
    }
    boolean wasInUse = connection == best;
    onLeaving(connection);
    if (wasInUse) {
      links.reportClosed(this);
    }
  }

  void onDialFailed() {
    dialling = false;
    if (best == null) {
      redialNanos = Math.clamp(redialNanos * 2, REDIAL_NANOS_MIN, REDIAL_NANOS_MAX);
      forgetWaiting();
      links.reportClosed(this);
    }
  }

  private void forgetWaiting() {
    waiting.clear();
    waitingBytes = 0;
  }

  /** The latest run; then the one that the lower name dialled; then the newest. */
  private void chooseBest() {
    best = null;
    for (PeerConnection candidate : open) {
      if (best == null || rank(candidate) >= rank(best)) {
        best = candidate;
      }
    }
  }

  private long rank(PeerConnection connection) {
    return connection.peer().run() * 2 + (connection.wasDialled() == prefersOwnDial ? 1 : 0);
  }
}
