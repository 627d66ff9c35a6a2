package dev.holdfast.replication.cluster;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * One run of one node's process, as it introduces itself on a link.
 *
 * @param run counted by the coordinator: 1 at the name's first registration, and higher at each
 *     start after that
 */
public record Peer(NodeId node, long disk, long run) {
  public static Peer read(Decoder in) {
    return new Peer(NodeId.read(in), in.number(), in.number());
  }

  public void write(Encoder out) {
    node.write(out);
    out.number(disk).number(run);
  }

  public ReplicaId replica() {
    return new ReplicaId(node, disk);
  }
}
