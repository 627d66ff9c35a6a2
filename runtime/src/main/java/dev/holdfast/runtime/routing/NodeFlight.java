package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.admission.Budget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What has been sent to one node, and may not have come yet. A link knows only of its own queue,
 * and nothing of a kernel's or a helper's. So a ping follows each stretch of frames, and its answer
 * says that they have arrived or are lost. Streams' frames are kept until then, in case the way
 * changes. For the loop only.
 */
final class NodeFlight {
  private static final int STRETCH_BYTES = 128 << 10;

  /** Half of a link's room, so that streams get no request refused, and no frame dropped. */
  private static final int STREAM_BYTES_MAX = 1 << 20;

  /** A stretch is given the time that it takes at 4 Mbit/s. */
  private static final long NANOS_PER_BYTE = 2_000;

  /** A way that is this far behind is worth leaving, though it still moves. */
  private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LOST_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>(1);
  private final ArrayDeque<Kept> kept = new ArrayDeque<>(0);
  private final Budget keptRoom;
  private long streamBytes;
  private long pingedAtNanos;
  private long movedAtNanos;
  private long deliveredAtNanos = Long.MIN_VALUE / 2;

  // Since the last stretch.
  private int newBytes;
  private int newStreamBytes;

  private record Stretch(long pingedAtNanos, int bytes, int streamBytes) {}

  /** Any ping from that time on follows it. */
  private record Kept(byte[] frame, long nextPingNanos) {}

  NodeFlight(Budget keptRoom) {
    this.keptRoom = keptRoom;
  }

  /** Returns whether a ping must follow this frame. */
  boolean onSent(int bytes, boolean isOfStream) {
    newBytes += bytes;
    if (isOfStream) {
      newStreamBytes += bytes;
      streamBytes += bytes;
    }
    return newBytes >= STRETCH_BYTES;
  }

  /** Keeps a stream's frame that has just been sent, if there is room. */
  void keep(byte[] frame, long nowNanos) {
    if (keptRoom.fits(frame.length)) {
      keptRoom.add(frame.length);
      kept.add(new Kept(frame, nextPingNanos(nowNanos)));
    }
  }

  /**
   * Returns the streams' frames that may not have come yet, in their order, to be sent as new. All
   * that went the former way is forgotten, or an early answer by the new one would vouch for it.
   */
  List<byte[]> recallStreams() {
    List<byte[]> frames = kept.stream().map(Kept::frame).toList();
    forgetThrough(Long.MAX_VALUE);
    streamBytes = 0;
    newBytes = 0;
    newStreamBytes = 0;
    return frames;
  }

  /** Returns a ping to send at once. No two have the same time, since that is all an answer has. */
  DetourFrame.Ping ping(long nowNanos) {
    pingedAtNanos = nextPingNanos(nowNanos);
    if (newBytes >= STRETCH_BYTES) {
      stretches.add(new Stretch(pingedAtNanos, newBytes, newStreamBytes));
      newBytes = 0;
      newStreamBytes = 0;
    }
    return new DetourFrame.Ping(pingedAtNanos, false);
  }

  /** Takes an answer that has come by the way that frames go. */
  void onAnswer(DetourFrame.Ping answer, long nowNanos) {
    int before = stretches.size();
    forgetThrough(answer.sentAtNanos());
    if (stretches.size() < before) {
      deliveredAtNanos = nowNanos;
    }
    movedAtNanos = nowNanos;
  }

  void forgetLost(long nowNanos) {
    forgetThrough(nowNanos - LOST_NANOS);
  }

  /** Returns for how long the last ping has been awaited, which may have been lost. */
  long awaitedNanos(long nowNanos) {
    return stretches.isEmpty() ? 0 : nowNanos - pingedAtNanos;
  }

  boolean hasRoomForStreams() {
    return streamBytes < STREAM_BYTES_MAX;
  }

  /** Returns whether frames are under way, and the next answer is not overdue by this much. */
  boolean isMoving(long nowNanos, long timeoutNanos) {
    Stretch next = stretches.peek();
    return next != null
        && nowNanos - next.pingedAtNanos < LATE_NANOS
        && nowNanos - Math.max(movedAtNanos, next.pingedAtNanos)
            < timeoutNanos + next.bytes * NANOS_PER_BYTE;
  }

  /** The far end's pings waited behind what has just arrived, so it may still doubt the way. */
  boolean hasJustDelivered(long nowNanos, long timeoutNanos) {
    return nowNanos - deliveredAtNanos < timeoutNanos;
  }

  private long nextPingNanos(long nowNanos) {
    return Math.max(nowNanos, pingedAtNanos + 1);
  }

  private void forgetThrough(long nanos) {
    while (!kept.isEmpty() && kept.element().nextPingNanos <= nanos) {
      keptRoom.add(-kept.remove().frame.length);
    }
    while (!stretches.isEmpty() && stretches.element().pingedAtNanos <= nanos) {
      streamBytes -= stretches.remove().streamBytes;
    }
  }
}
