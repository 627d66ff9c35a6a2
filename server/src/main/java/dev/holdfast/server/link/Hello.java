package dev.holdfast.server.link;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What each end of a connection says first.
 *
 * @param to whom the sender believes it has reached. Addresses are reused, and a frame that reached
 *     the wrong node could be counted as the right one's vote.
 * @param jar the sender's; see {@link Jars}
 */
record Hello(String cluster, Peer from, NodeId to, Lane lane, String jar) {
  static Hello decode(byte[] bytes) {
    var in = new Decoder(bytes);
    var hello =
        new Hello(in.text(), Peer.read(in), NodeId.read(in), in.choice(Lane.values()), in.text());
    in.expectEnd();
    return hello;
  }

  byte[] encode() {
    var out = new Encoder().text(cluster);
    from.write(out);
    to.write(out);
    return out.tag(lane.ordinal()).text(jar).toBytes();
  }
}
