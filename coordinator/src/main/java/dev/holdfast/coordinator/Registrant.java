package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;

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

  /**
   * Machines come at the very end of a znode. A build that knows of none does not read so far, and
   * leaves them out of what it writes. See journal/placement-by-machine.md.
   */
  static Registrant read(Decoder in) {
    return readWithoutMachine(in).readMachine(in);
  }

  void write(Encoder out) {
    writeWithoutMachine(out);
    writeMachine(out);
  }

  /** Reads a list that is all of a znode. */
  static List<Registrant> readAll(Decoder in) {
    return in.list(Registrant::readWithoutMachine).stream().map(it -> it.readMachine(in)).toList();
  }

  static void writeAll(List<Registrant> all, Encoder out) {
    out.list(all, Registrant::writeWithoutMachine);
    all.forEach(it -> it.writeMachine(out));
  }

  Registrant readMachine(Decoder in) {
    return in.hasMore()
        ? new Registrant(member.on(in.text()), addresses, run, version, token)
        : this;
  }

  void writeMachine(Encoder out) {
    out.text(member.machine());
  }

  static Registrant readWithoutMachine(Decoder in) {
    return new Registrant(
        Member.read(in), Addresses.read(in), in.number(), in.count(), in.number());
  }

  void writeWithoutMachine(Encoder out) {
    member.write(out);
    addresses.write(out);
    out.number(run).number(version).number(token);
  }
}
