package dev.holdfast.runtime.port;

import dev.holdfast.api.Headers;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/** The form in which headers are stored, and sent between nodes. */
public final class HeaderCodec {
  private HeaderCodec() {}

  /** Writes headers, and returns {@code out}. */
  public static Encoder write(Headers headers, Encoder out) {
    return out.list(headers.fields(), (field, to) -> to.text(field.name()).text(field.value()));
  }

  /** Reads what {@link #write} wrote. */
  public static Headers read(Decoder in) {
    try {
      return new Headers(in.list(from -> new Headers.Field(from.text(), from.text())));
    } catch (IllegalArgumentException _) {
      throw new MalformedException("not an HTTP header");
    }
  }
}
