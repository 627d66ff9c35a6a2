package dev.holdfast.runtime.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner sends to one session. S4: what the link has no room for waits here, in order. For
 * the loop, but where noted.
 */
final class OwnerStream {
  /** A frame passes this by one piece at most, which a message's or a write's limit bounds. */
  private static final int FRAME_BYTES = 256 << 10;

  /** Beyond this the session's own inputs wait, long before the object's other senders must. */
  private static final int BACKLOG_BYTES = 2 << 20;

  /** A second's worth. */
  private static final int STALLED_TICKS = 100;

  private final long session;
  private final FrameSender frames;
  private final ArrayDeque<Delivery> unsent = new ArrayDeque<>(1);
  private long unsentBytes;
  private @Nullable NodeId node;
  private StreamPosition next = StreamPosition.NONE;

  // The numbers of the last stored deliveries.
  private long lastAdded;
  private long lastSent;

  private int ticksWithoutRoom;
  private int ticksToRest;
  private volatile boolean keepsUp;

  OwnerStream(long session, FrameSender frames) {
    this.session = session;
    this.frames = frames;
  }

  /** For the worker: returns whether what one more input sends would soon be on its way. */
  boolean keepsUp() {
    return keepsUp;
  }

  /** For the worker: the gate will begin a stream before it releases any later turn. */
  void willBegin() {
    keepsUp = true;
  }

  /** Begins anew with what the session has missed, and goes on with what was still waiting. */
  void begin(StreamPosition first, Release.Attach attach) {
    List<Delivery> waiting = List.copyOf(unsent);
    long missedThrough = waiting.isEmpty() ? Long.MAX_VALUE : lastSent;
    unsent.clear();
    unsentBytes = 0;
    ticksToRest = 0;
    node = attach.node();
    next = first;
    attach.missed().stream().filter(it -> it.number() <= missedThrough).forEach(this::add);
    waiting.forEach(this::add);
    lastSent = attach.passed();
    lastAdded = attach.stored();
    // Room or not: a receipt that named a stream before its first frame would look like a gap.
    sendFrame(attach.node(), frames.hasRoom(attach.node()) ? FRAME_BYTES : 0);
  }

  /** Drops what waits. The session's next receipt names no stream. */
  void end() {
    node = null;
    next = StreamPosition.NONE;
    unsent.clear();
    unsentBytes = 0;
    ticksWithoutRoom = 0;
    ticksToRest = 0;
    keepsUp = false;
  }

  /** Adds the session's part of a delivery, if there is a stream. */
  void add(Delivery delivery) {
    if (node != null) {
      lastAdded = Math.max(lastAdded, delivery.number());
      for (Delivery piece : delivery.partFor(session).pieces(FRAME_BYTES)) {
        unsent.add(piece);
        unsentBytes += piece.weightBytes();
      }
    }
  }

  /** Sends as much as the link has room for. */
  void flush() {
    if (node != null) {
      while (!unsent.isEmpty() && ticksToRest == 0 && frames.hasRoom(node)) {
        sendFrame(node, FRAME_BYTES);
      }
      keepsUp = unsentBytes < BACKLOG_BYTES;
    }
  }

  /**
   * Goes on once the link has had room for as long as it had none. A link that was kept full would
   * turn back all of the other node's requests, and with them this session's heartbeats.
   */
  void tick() {
    boolean isFull = node != null && !unsent.isEmpty() && !frames.hasRoom(node);
    ticksWithoutRoom = isFull ? ticksWithoutRoom + 1 : 0;
    ticksToRest = Math.clamp(ticksToRest + (isFull ? 1L : -1L), 0, STALLED_TICKS);
    flush();
  }

  boolean isStalled() {
    return ticksWithoutRoom >= STALLED_TICKS;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  Receipt receiptFor(long handled) {
    return new Receipt(handled, next, unsent.isEmpty() ? lastAdded : lastSent);
  }

  private void sendFrame(NodeId to, int bytes) {
    Encoder frame = next.write(new Encoder(512).tag(SocketSessions.PROTOCOL).number(session));
    while (!unsent.isEmpty() && frame.size() < bytes) {
      Delivery piece = unsent.remove();
      unsentBytes -= piece.weightBytes();
      lastSent = Math.max(lastSent, piece.number());
      var _ = piece.write(frame);
    }
    next = next.next();
    frames.send(to, frame.toBytes());
  }
}
