package dev.holdfast.server.call;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Room;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** As much of a response's body as has come, within the size and the room that an answer has. */
final class ResponseBody {
  private static final byte[] EMPTY = {};
  private static final int INFLATED_PART_BYTES = 4096;

  /** The last bytes of an object, an array, a string, true, false and null. */
  private static final String JSON_ENDS = "}]\"el";

  private final Room room;
  private byte[] bytes = EMPTY;
  private int length;
  private int skipped;

  /** After any but the first of these, the body is of no use. */
  enum Fit {
    FITS,
    OVERSIZED,
    NO_ROOM
  }

  ResponseBody(Room room) {
    this.room = room;
  }

  Fit add(ByteBuf part) {
    int more = part.readableBytes();
    if (isOversizedWith(more)) {
      return Fit.OVERSIZED;
    }
    if (bytes.length - length < more) {
      int capacity = Math.clamp(2L * bytes.length, length + more, CallTransport.ANSWER_BYTES_MAX);
      if (capacity > CallTransport.UNCHARGED_BYTES && !room.tryHold(capacity)) {
        return Fit.NO_ROOM;
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
    part.getBytes(part.readerIndex(), bytes, length, more);
    length += more;
    return Fit.FITS;
  }

  /** Keeps only a beginning that needs no room, so that error pages leave the room to answers. */
  Fit addToRefusal(ByteBuf part) {
    int more = part.readableBytes();
    if (isOversizedWith(more)
        || (skipped == 0 && length + more <= CallTransport.UNCHARGED_BYTES / 2)) {
      return add(part);
    }
    skipped += more;
    return Fit.FITS;
  }

  /**
   * Undoes a {@code Content-Encoding}. A body that cannot be decoded stays as it is: either its
   * label is wrong and it can be read, or it is not JSON and the runtime asks again.
   */
  Fit decode(String coding) {
    return switch (coding.toLowerCase(Locale.ROOT)) {
      case "gzip", "x-gzip" -> inflate(true);
      case "deflate" -> inflate(false);
      default -> Fit.FITS;
    };
  }

  /** A part of most JSON cannot be read, so only an empty body or a bare number can hide a cut. */
  boolean showsItsEnd() {
    int last = length - 1;
    while (last >= 0 && Character.isWhitespace(bytes[last])) {
      last--;
    }
    boolean endsInSpace = last < length - 1;
    return last >= 0 && (endsInSpace || JSON_ENDS.indexOf(bytes[last]) >= 0);
  }

  byte[] toBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  void clear() {
    bytes = EMPTY;
    length = 0;
  }

  private boolean isOversizedWith(int more) {
    return more > CallTransport.ANSWER_BYTES_MAX - length - skipped;
  }

  /** Each part passes the bounds as it comes, since a small body can inflate a thousandfold. */
  private Fit inflate(boolean gzip) {
    byte[] packed = toBytes();
    clear();
    var source = new ByteArrayInputStream(packed);
    try (var in = gzip ? new GZIPInputStream(source) : new InflaterInputStream(source)) {
      byte[] part = new byte[INFLATED_PART_BYTES];
      for (int read = in.read(part); read >= 0; read = in.read(part)) {
        Fit fit = add(Unpooled.wrappedBuffer(part, 0, read));
        if (fit != Fit.FITS) {
          return fit;
        }
      }
    } catch (IOException malformed) {
      bytes = packed;
      length = packed.length;
    }
    return Fit.FITS;
  }
}
