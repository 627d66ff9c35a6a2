package dev.holdfast.runtime.message;

import dev.holdfast.runtime.forward.Envelope;
import dev.holdfast.runtime.forward.MessageNumber;
import dev.holdfast.runtime.index.Row;
import dev.holdfast.runtime.state.Key;

/** An open message, while it is in its sender's memory. */
final class Outgoing extends Row {
  private final MessageOutbox outbox;
  private final Envelope envelope;
  private final Pair pair;
  private long sentAtNanos;

  Outgoing(MessageOutbox outbox, Key key, byte[] value) {
    super(key, value);
    this.outbox = outbox;
    envelope = Envelope.decode(value);
    pair = new Pair(envelope.sender(), envelope.receiver());
  }

  Envelope envelope() {
    return envelope;
  }

  MessageNumber number() {
    return envelope.number();
  }

  Pair pair() {
    return pair;
  }

  void sentAt(long nowNanos) {
    sentAtNanos = nowNanos;
  }

  long sentAtNanos() {
    return sentAtNanos;
  }

  @Override
  protected void loaded() {
    outbox.onLoaded(this);
  }

  @Override
  protected void setAside() {
    outbox.onSetAside(pair);
  }

  @Override
  protected boolean isStuck() {
    return outbox.isStuck(pair);
  }
}
