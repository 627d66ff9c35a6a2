package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.Response;
import org.jspecify.annotations.Nullable;

/**
 * The owner's answer to an {@link InputBatch}.
 *
 * @param handled the last input whose turn has passed the gate
 * @param next the place of the stream's next frame, by which the entry node notices a lost one
 * @param stored the last stored {@link Delivery} that the frames before it account for
 */
record Receipt(long handled, StreamPosition next, long stored) {
  /** The answer for a session that the object has given up, with all its sockets. */
  static final Response ENDED = new Response(410, new byte[0]);

  private static final int STATUS = 200;

  /** Returns null if the response is no receipt, as when the object is stopped. */
  static @Nullable Receipt in(Response response) {
    var in = new Decoder(response.body());
    return response.status() == STATUS
        ? new Receipt(in.number(), StreamPosition.read(in), in.number())
        : null;
  }

  Response toResponse() {
    return new Response(STATUS, next.write(new Encoder().number(handled)).number(stored).toBytes());
  }
}
