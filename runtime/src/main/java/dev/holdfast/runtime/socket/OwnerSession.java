package dev.holdfast.runtime.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** What one ownership remembers of a session, and its stream. For the loop, but where noted. */
final class OwnerSession {
  private static final int FRAME_BYTES = 256 << 10;

  final long id;

  /** The last input whose turn has committed. The object's worker writes it. */
  volatile long committed;

  /** The last stored delivery that the entry node has acknowledged. The worker reads it. */
  volatile long delivered;

  /** The shard's count of seconds when its last batch came. The worker reads it. */
  volatile long heardAtSecond;

  /** That count when the last {@link SilenceEvent} that has passed the gate was offered. */
  long sweptAtSecond;

  /** The last {@link InputBatch#attachment} that has been acted on. */
  long attachment;

  private final FrameSender frames;
  private @Nullable NodeId node;
  private StreamPosition next = StreamPosition.NONE;
  private @Nullable Encoder unsent;
  private long released;
  private long stored;

  OwnerSession(long id, FrameSender frames, long second) {
    this.id = id;
    this.frames = frames;
    heardAtSecond = second;
  }

  /** Begins a stream. Its first frame is sent even if it is empty. */
  void attach(StreamPosition first, Release.Attach attach) {
    flush();
    node = attach.node();
    next = first;
    var _ = frame();
    attach.missed().forEach(this::add);
    stored = attach.stored();
  }

  void detach() {
    flush();
    node = null;
    next = StreamPosition.NONE;
  }

  /** Adds this session's part of a delivery to the stream, if there is one. */
  void add(Delivery delivery) {
    if (node == null) {
      return;
    }
    stored = Math.max(stored, delivery.number());
    Delivery part = delivery.partFor(id);
    if (!part.directives().isEmpty() && part.write(frame()).size() >= FRAME_BYTES) {
      flush();
    }
  }

  void onReleased(long input) {
    released = Math.max(released, input);
  }

  /** A stream whose link is full ends here, and its node asks for another. */
  void flush() {
    if (unsent != null && node != null) {
      boolean sent = frames.send(node, unsent.toBytes());
      next = sent ? next.next() : StreamPosition.NONE;
      node = sent ? node : null;
    }
    unsent = null;
  }

  Receipt receipt() {
    flush();
    return new Receipt(released, next, stored);
  }

  private Encoder frame() {
    if (unsent == null) {
      unsent = next.write(new Encoder(512).tag(SocketSessions.PROTOCOL).number(id));
    }
    return unsent;
  }
}
