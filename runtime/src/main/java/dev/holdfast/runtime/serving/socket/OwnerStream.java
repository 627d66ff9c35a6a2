package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What an owner sends to one session. S4: what the link has no room for waits here, in order. For
 * the loop, but where noted.
 *
 * <p>A stream is <em>behind</em> until it has the last instalment of what its session has missed.
 * Until then it takes nothing from turns, since what they store comes in a later instalment.
 */
final class OwnerStream {
  /** A frame passes this by one piece at most, which a message's or a write's limit bounds. */
  private static final int FRAME_BYTES = 256 << 10;

  /** Beyond this the session's own inputs wait, long before the object's other senders must. */
  private static final int BACKLOG_BYTES = 2 << 20;

  private final long session;
  private final ArrayDeque<Delivery> unsent = new ArrayDeque<>(1);
  private long unsentBytes;
  private @Nullable Outflow outflow;
  private StreamPosition next = StreamPosition.NONE;

  // The numbers of the last stored deliveries.
  private long lastAdded;
  private long lastSent;

  private Standing standing = Standing.LIVE;
  private LongConsumer askForAllAfter = _ -> {};

  private volatile boolean keepsUp;

  private enum Standing {
    LIVE,
    BEHIND,
    /** It is behind, and has asked for its next instalment. */
    ASKING
  }

  OwnerStream(long session) {
    this.session = session;
  }

  /** For the worker: returns whether what one more input sends would soon be on its way. */
  boolean keepsUp() {
    return keepsUp;
  }

  /** For the worker: the gate will begin a stream before it releases any later turn. */
  void willBegin(Missed missed) {
    keepsUp = missed.isLast();
  }

  /** Begins anew with what the session has missed, and goes on with what was still waiting. */
  void begin(StreamPosition first, Outflow to, Missed missed, LongConsumer askForAllAfter) {
    boolean staysLive = standing == Standing.LIVE && missed.isLast();
    List<Delivery> waiting = staysLive ? List.copyOf(unsent) : List.of();
    long missedThrough = waiting.isEmpty() ? Long.MAX_VALUE : lastSent;
    unsent.clear();
    unsentBytes = 0;
    outflow = to;
    next = first;
    this.askForAllAfter = askForAllAfter;
    missed.parts().stream().filter(it -> it.number() <= missedThrough).forEach(this::enqueue);
    waiting.forEach(this::enqueue);
    lastSent = missed.passed();
    standAfter(missed);
    // Room or not: a receipt that named a stream before its first frame would look like a gap.
    sendFrame(to, to.isClear() ? FRAME_BYTES : 0);
  }

  /** Goes on with an instalment, unless the stream that asked for it has ended. */
  void catchUp(Missed missed) {
    if (awaitsAllAfter(missed.passed())) {
      missed.parts().forEach(this::enqueue);
      standAfter(missed);
    }
  }

  boolean awaitsAllAfter(long passed) {
    return standing == Standing.ASKING && passed == lastAdded;
  }

  /** Drops what waits. The session's next receipt names no stream. */
  void end() {
    if (outflow != null) {
      outflow.forget(this);
      outflow = null;
    }
    standing = Standing.LIVE;
    next = StreamPosition.NONE;
    unsent.clear();
    unsentBytes = 0;
    keepsUp = false;
  }

  /** Adds the session's part of a delivery, if there is a stream and it is not behind. */
  void add(Delivery delivery) {
    if (outflow != null && standing == Standing.LIVE) {
      lastAdded = Math.max(lastAdded, delivery.number());
      enqueue(delivery);
    }
  }

  /** Sends as much as the link has room for. */
  void flush() {
    if (outflow != null) {
      while (!unsent.isEmpty() && outflow.isClear()) {
        sendFrame(outflow, FRAME_BYTES);
      }
      if (!unsent.isEmpty()) {
        outflow.await(this);
      }
      boolean isShort = unsentBytes < BACKLOG_BYTES;
      keepsUp = isShort && standing == Standing.LIVE;
      if (isShort && standing == Standing.BEHIND) {
        standing = Standing.ASKING;
        askForAllAfter.accept(lastAdded);
      }
    }
  }

  /** Its outflow has room, and no other stream has waited longer. */
  void takeTurn() {
    sendFrame(Objects.requireNonNull(outflow), FRAME_BYTES);
    flush();
  }

  boolean isStalled() {
    return outflow != null && !unsent.isEmpty() && outflow.isStalled();
  }

  long unsentBytes() {
    return unsentBytes;
  }

  Receipt receiptFor(long handled) {
    return new Receipt(handled, next, unsent.isEmpty() ? lastAdded : lastSent);
  }

  private void standAfter(Missed missed) {
    lastAdded = missed.through();
    standing = missed.isLast() ? Standing.LIVE : Standing.BEHIND;
  }

  private void enqueue(Delivery delivery) {
    for (Delivery piece : delivery.partFor(session).pieces(FRAME_BYTES)) {
      unsent.add(piece);
      unsentBytes += piece.weightBytes();
    }
  }

  private void sendFrame(Outflow to, int bytes) {
    Encoder frame = next.write(new Encoder(512).tag(SocketSessions.PROTOCOL).number(session));
    while (!unsent.isEmpty() && frame.size() < bytes) {
      Delivery piece = unsent.remove();
      unsentBytes -= piece.weightBytes();
      lastSent = Math.max(lastSent, piece.number());
      var _ = piece.write(frame);
    }
    next = next.next();
    to.send(frame.toBytes());
  }
}
