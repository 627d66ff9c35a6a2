package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The frames between this node's forwarder and one other's. They are numbered, which gives two
 * things that the network does not.
 *
 * <p>No frame is taken twice, or after a later one. Otherwise a copy of a request that was answered
 * "seat taken" could run again and charge the buyer.
 *
 * <p>Every loss shows, at both ends, by the next frame. So a request is sent again when it or its
 * answer may have been lost, and never because its owner is slow.
 */
final class Channel {
  private static final int FRAME_BYTES = 256 << 10;

  private final NodeId peer;
  private final long ownRun;
  private final Network network;
  private @Nullable Encoder unsent;
  private boolean isAwaited;
  private NodeId lastVia;
  private long lastAtNanos;
  private long sent;

  private long peerRun;
  private long received;
  private long gapsSeen;
  private long gapsReported;

  /**
   * What starts each frame.
   *
   * @param addressedRun the receiver's run as the sender knows it, or 0
   * @param gaps how often the sender has missed frames from that run
   */
  record Header(long number, long addressedRun, long gaps) {
    static Header read(Decoder in) {
      return new Header(in.number(), in.number(), in.number());
    }

    void write(Encoder out) {
      out.number(number).number(addressedRun).number(gaps);
    }
  }

  /** What a frame's header tells of it. */
  enum Reading {
    /** A repeat, or late: ignore it. */
    STALE,
    /** Nothing is known to be missing. */
    IN_ORDER,
    /** Something was lost since the last frame, in one direction or the other. */
    AFTER_LOSS,
    /** The peer has not heard of this node's restart, so its answers are to someone else. */
    FOR_EARLIER_RUN
  }

  Channel(NodeId peer, long ownRun, Network network) {
    this.peer = peer;
    lastVia = peer;
    this.ownRun = ownRun;
    this.network = network;
  }

  /** Adds a message to the next frame, which is sent at leisure if all of its messages can wait. */
  void add(ForwardMessage message, boolean canWait) {
    if (unsent == null) {
      unsent = new Encoder(512).tag(Forwarder.PROTOCOL);
      new Header(++sent, peerRun, gapsSeen).write(unsent);
      isAwaited = false;
    }
    isAwaited |= !canWait;
    message.write(unsent);
    if (unsent.size() >= FRAME_BYTES) {
      flush();
    }
  }

  boolean hasUnsent() {
    return unsent != null;
  }

  void flush() {
    if (unsent != null) {
      byte[] frame = unsent.toBytes();
      unsent = null;
      if (isAwaited) {
        network.send(peer, Network.Lane.LIVE, frame);
      } else {
        network.sendLingering(peer, frame);
      }
    }
  }

  long peerRun() {
    return peerRun;
  }

  /** Returns whether frames are missing between the last one taken and this. */
  boolean skips(long run, Header header) {
    return run == peerRun && header.number > received + 1;
  }

  /** Notes on whose link a frame has come, and when. */
  void onArrival(NodeId via, long nowNanos) {
    lastVia = via;
    lastAtNanos = nowNanos;
  }

  NodeId lastVia() {
    return lastVia;
  }

  long lastAtNanos() {
    return lastAtNanos;
  }

  /** Takes the header of a frame from a run of the peer. */
  Reading receive(long run, Header header) {
    if (run < peerRun || (run == peerRun && header.number <= received)) {
      return Reading.STALE;
    }
    boolean loss = run > peerRun && peerRun != 0;
    if (run > peerRun) {
      flush();
      peerRun = run;
      received = 0;
      gapsSeen = 0;
      gapsReported = 0;
    }
    if (header.number != received + 1) {
      gapsSeen++;
      loss = true;
    }
    received = header.number;
    if (header.addressedRun != ownRun && header.addressedRun != 0) {
      return Reading.FOR_EARLIER_RUN;
    }
    loss |= header.gaps != gapsReported;
    gapsReported = header.gaps;
    return loss ? Reading.AFTER_LOSS : Reading.IN_ORDER;
  }
}
