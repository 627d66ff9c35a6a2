package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/** The run of a node that holds a session's sockets. They cannot outlive it. */
record EntryRun(NodeId node, long run) {
  static EntryRun read(Decoder in) {
    return new EntryRun(NodeId.read(in), in.number());
  }

  Encoder write(Encoder out) {
    node.write(out);
    return out.number(run);
  }
}
