package dev.holdfast.runtime.socket;

/** What one ownership remembers of a session. For the loop, but where noted. */
final class OwnerSession {
  final long id;
  final OwnerStream stream;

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

  private long released;

  OwnerSession(long id, FrameSender frames, long second) {
    this.id = id;
    stream = new OwnerStream(id, frames);
    heardAtSecond = second;
  }

  void onReleased(long input) {
    released = Math.max(released, input);
  }

  Receipt receipt() {
    return stream.receiptFor(released);
  }
}
