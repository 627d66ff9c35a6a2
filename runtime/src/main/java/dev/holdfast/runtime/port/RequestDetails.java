package dev.holdfast.runtime.port;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The headers, and the client's address, that a request's route asks for. A header that was not
 * sent is listed too, so that the owner can tell it from one that the entry node's jar did not ask
 * for.
 */
public record RequestDetails(List<Detail> details) {
  /** The name under which the client's address is listed. No header can have it. */
  public static final String CLIENT_ADDRESS = ":client";

  /** The name under which the body's charset is listed, unasked, if that is not UTF-8. */
  public static final String CHARSET = ":charset";

  /** A name in lower case, and its value if the request had one. */
  public record Detail(String name, @Nullable String value) {
    private static Detail read(Decoder in) {
      return new Detail(in.text(), in.flag() ? in.text() : null);
    }

    private void write(Encoder out) {
      out.text(name).flag(value != null);
      if (value != null) {
        out.text(value);
      }
    }

    private int weightBytes() {
      return 128 + name.length() + (value == null ? 0 : value.length());
    }
  }

  /** Reads what {@link #write} wrote. */
  public static RequestDetails read(Decoder in) {
    return new RequestDetails(in.list(Detail::read));
  }

  /** Writes them for another node. */
  public void write(Encoder out) {
    out.list(details, Detail::write);
  }

  /** Returns the detail of this name, if it was asked for. */
  public Optional<Detail> find(String name) {
    return details.stream().filter(it -> it.name.equals(name)).findFirst();
  }

  int weightBytes() {
    return details.stream().mapToInt(Detail::weightBytes).sum();
  }
}
