package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * All that the coordinator knows of a node.
 *
 * @param version 0 at first, and one higher with each change
 * @param token drawn by the run that registered, so that it can recognise its own write
 */
public record Registrant(Member member, Addresses addresses, long run, int version, long token) {
  public NodeId node() {
    return member.node();
  }

  /** The node's latest run. */
  Peer peer() {
    return new Peer(node(), member.replica().disk(), run);
  }

  Registrant in(Member.State state) {
    return new Registrant(member.in(state), addresses, run, version + 1, token);
  }

  static Registrant read(Decoder in) {
    return new Registrant(
        Member.read(in), Addresses.read(in), in.number(), in.count(), in.number());
  }

  void write(Encoder out) {
    member.write(out);
    addresses.write(out);
    out.number(run).number(version).number(token);
  }
}
