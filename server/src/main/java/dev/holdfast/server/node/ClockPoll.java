package dev.holdfast.server.node;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds how far this node's wall clock is from the median of itself and its peers, so that nodes
 * agree on a key's age though a minority of their clocks are wrong. For the loop only.
 */
final class ClockPoll {
  static final byte PROTOCOL = (byte) 247;
  private static final int LINK_VERSION = 11;

  /** So many are asked in turn while all agree. Only a poll of all linked peers corrects. */
  private static final int SAMPLE = 4;

  /** A reading that took longer may have sat out a pause, or a step of this node's clock. */
  private static final long ROUND_TRIP_MILLIS_MAX = 5_000;

  private final Network network;
  private final ForwardClock clock;
  private final Map<NodeId, Long> peersMillisAhead = new HashMap<>();
  private long askedAtMillis;
  private long correctionMillis;
  private long questions;
  private boolean hasAskedAll;

  ClockPoll(Network network, ForwardClock clock) {
    this.network = network;
    this.clock = clock;
  }

  /** Ends one poll and begins the next. Returns what must be added to this node's clock. */
  long next(Stream<NodeId> peers) {
    long nowMillis = clock.millis();
    long stepMillis = nowMillis - askedAtMillis;
    if (Math.abs(stepMillis) > ROUND_TRIP_MILLIS_MAX) {
      peersMillisAhead.clear();
      if (Math.abs(stepMillis - correctionMillis) <= ROUND_TRIP_MILLIS_MAX) {
        correctionMillis = 0; // The clock has been put right.
      }
    }
    boolean allAgree = peersMillisAhead.values().stream().allMatch(ahead -> ahead == 0);
    if (hasAskedAll && !peersMillisAhead.isEmpty()) {
      correctionMillis = median();
    }

    peersMillisAhead.clear();
    // A step back is believed as far as it is towards the others.
    long backMillis = clock.goBack(-correctionMillis);
    correctionMillis += backMillis;
    askedAtMillis = nowMillis - backMillis;
    List<NodeId> linked = peers.filter(peer -> network.speaks(peer, LINK_VERSION)).toList();
    hasAskedAll = !allAgree || correctionMillis != 0 || linked.size() <= SAMPLE;
    byte[] question = new Encoder().tag(PROTOCOL).number(askedAtMillis).toBytes();
    for (int left = hasAskedAll ? linked.size() : SAMPLE; left > 0; left--) {
      network.sendLingering(linked.get(Math.floorMod(questions++, linked.size())), question);
    }
    return clock.aheadMillis() + correctionMillis;
  }

  /** An even number of clocks has two medians. The last poll and the wall clock choose one. */
  private long median() {
    long[] clocks =
        LongStream.concat(LongStream.of(0), peersMillisAhead.values().stream().mapToLong(it -> it))
            .sorted()
            .toArray();
    long likelyMillis = correctionMillis - clock.aheadMillis();
    return Math.clamp(likelyMillis, clocks[(clocks.length - 1) / 2], clocks[clocks.length / 2]);
  }

  /** A question has its asker's time, and its answer adds the peer's. */
  void onFrame(NodeId from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    long questionMillis = in.number();
    if (!in.hasMore()) {
      network.sendLingering(from, new Encoder().raw(frame).number(clock.millis()).toBytes());
    } else if (questionMillis == askedAtMillis) {
      long ahead = in.number() - questionMillis;
      peersMillisAhead.put(from, Math.abs(ahead) <= ROUND_TRIP_MILLIS_MAX ? 0 : ahead);
    }
  }
}
