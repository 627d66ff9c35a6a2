package dev.holdfast.runtime.port;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/** The form in which a whole response is stored, or pushed to another node. */
public final class ResponseCodec {
  private ResponseCodec() {}

  /** Writes a response, and returns {@code out}. */
  public static Encoder write(Response response, Encoder out) {
    return HeaderCodec.write(
        response.headers(), out.number(response.status()).bytes(response.body()));
  }

  /** Reads what {@link #write} wrote. */
  public static Response read(Decoder in) {
    int status = in.count();
    if (status < 200 || status > 599) {
      throw new MalformedException("not an HTTP status: " + status);
    }
    return new Response(status, in.bytes(), HeaderCodec.read(in));
  }
}
