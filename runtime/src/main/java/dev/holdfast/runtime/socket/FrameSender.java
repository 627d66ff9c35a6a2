package dev.holdfast.runtime.socket;

import dev.holdfast.replication.cluster.NodeId;

/** Sends a stream's frames to an entry node, which may be this one. */
@FunctionalInterface
public interface FrameSender {
  /** Returns false if the link had no room for the frame. */
  boolean send(NodeId node, byte[] frame);
}
