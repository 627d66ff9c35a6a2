package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A feed's only frame: a push on one hop of its way down the {@link Tree}.
 *
 * @param direct whether the owner sent it, and not another relay
 * @param below the relays that its receiver is to pass it on to
 */
record Hop(Push push, boolean direct, List<NodeId> below) {
  /** Takes the head of a branch out of its relays, and sends that one the push for them all. */
  static void toBranch(
      List<NodeId> branch, Push push, boolean direct, BiConsumer<NodeId, Hop> sender) {
    List<NodeId> below = List.copyOf(branch.subList(1, branch.size()));
    sender.accept(branch.getFirst(), new Hop(push, direct, below));
  }

  static Hop read(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    boolean direct = in.flag();
    var below = new ArrayList<NodeId>();
    for (int left = in.length(); left > 0; left--) {
      below.add(NodeId.read(in));
    }
    return new Hop(Push.read(in.raw(in.remaining())), direct, below);
  }

  /** Splits the relays below into branches in their turn, so no node sends more than so many. */
  void passOn(int fanOut, BiConsumer<NodeId, Hop> sender) {
    int count = below.size();
    int branches = Math.min(fanOut, count);
    for (int i = 0; i < branches; i++) {
      toBranch(
          below.subList(i * count / branches, (i + 1) * count / branches), push, false, sender);
    }
  }

  byte[] toFrame() {
    var out = new Encoder(push.changes().length + 256).tag(Feeds.PROTOCOL);
    out.flag(direct).number(below.size());
    below.forEach(relay -> relay.write(out));
    return push.write(out).toBytes();
  }
}
