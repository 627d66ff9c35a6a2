package dev.holdfast.replication.cluster;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/** A node's name, which outlives its runs and its disks. */
public record NodeId(String name) implements Comparable<NodeId> {
  public static NodeId read(Decoder in) {
    return new NodeId(in.text());
  }

  public void write(Encoder out) {
    out.text(name);
  }

  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
