package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.CallTransport.Head;
import dev.holdfast.runtime.port.HeaderCodec;

/**
 * What only a call of an {@link HttpCallKind} stores.
 *
 * @param deadlineMillis the wall-clock time from which no attempt begins
 */
record CallOptions(Head head, long deadlineMillis) {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  /** That of a call which an operator has ended. It has passed by every clock. */
  static final long ENDED = 1;

  static CallOptions read(Decoder in) {
    return new CallOptions(new Head(in.text(), HeaderCodec.read(in)), in.number());
  }

  void write(Encoder out) {
    HeaderCodec.write(head.headers(), out.text(head.method())).number(deadlineMillis);
  }
}
