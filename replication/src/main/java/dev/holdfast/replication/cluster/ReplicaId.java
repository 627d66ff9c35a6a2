package dev.holdfast.replication.cluster;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * A node and one of its disks.
 *
 * @param disk a random number, drawn when the data folder is made
 */
public record ReplicaId(NodeId node, long disk) {
  /** No disk has this number, so whichever disk the node has says "lost" for such a seat (D3). */
  public static final long NO_DISK = 0;

  public static ReplicaId read(Decoder in) {
    return new ReplicaId(NodeId.read(in), in.number());
  }

  public void write(Encoder out) {
    node.write(out);
    out.number(disk);
  }
}
