package dev.holdfast.replication.port;

import dev.holdfast.replication.cluster.NodeId;

/**
 * Links to other nodes, opened on demand. Frames in one lane to one node usually arrive whole and
 * in order, but any may be lost, late or repeated; a link that is down or full drops them.
 */
public interface Network {
  /** No frame is larger. */
  int FRAME_BYTES_MAX = 16 << 20;

  /** Each lane is a connection of its own, so that bulk never queues ahead of a live write. */
  enum Lane {
    LIVE,
    REPAIR
  }

  /**
   * Sends a frame to another node. The caller never changes the array afterwards.
   *
   * @param frame its first byte names its protocol: 0 is replication, the rest are the runtime's
   */
  void send(NodeId to, Lane lane, byte[] frame);

  /**
   * Sends a frame in the live lane, and in order, but lets it wait some 40 ms for a packet that
   * leaves anyway.
   */
  default void sendLingering(NodeId to, byte[] frame) {
    send(to, Lane.LIVE, frame);
  }

  /** Whether the live link could take more of the runtime's frames without growing a long queue. */
  boolean hasRoom(NodeId to);

  /** The same for replication's, which stop first, so that they do not get requests refused. */
  default boolean hasRoomForAppends(NodeId to) {
    return hasRoom(to);
  }

  /**
   * Whether a frame on the live link from a node has begun to arrive, and its bytes still come. The
   * node is then alive, and its heartbeats may be waiting behind that frame.
   */
  default boolean isReceiving(NodeId from) {
    return false;
  }

  /**
   * Whether the live link to a node is open, in this version of the links or a later one. A node of
   * the last release closes the link on a frame that it does not know.
   */
  default boolean speaks(NodeId node, int linkVersion) {
    return true;
  }
}
