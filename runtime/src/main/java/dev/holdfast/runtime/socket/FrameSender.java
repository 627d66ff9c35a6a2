package dev.holdfast.runtime.socket;

import dev.holdfast.replication.cluster.NodeId;

/** Sends a stream's frames to an entry node, which may be this one. */
public interface FrameSender {
  /** Returns whether the link to a node could take more without growing a long queue. */
  boolean hasRoom(NodeId node);

  void send(NodeId node, byte[] frame);
}
