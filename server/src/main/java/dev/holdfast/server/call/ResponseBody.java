package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Charsets;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Room;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** As much of a response's body as has come, within the size and the room that an answer has. */
final class ResponseBody {
  private static final byte[] EMPTY = {};
  private static final int INFLATED_PART_BYTES = 4096;

  /** Each may cost the inflating of a whole answer. */
  private static final int CODINGS_MAX = 4;

  /** The last bytes of an object, an array, a string, true, false and null. */
  private static final String JSON_ENDS = "}]\"el";

  private final Room room;
  private byte[] bytes = EMPTY;
  private int length;
  private int skipped;
  private boolean undecoded;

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
   * Undoes a {@code Content-Encoding}, last coding first. What is plain text has only been labelled
   * wrongly. Anything else that cannot be decoded stays as it is: see {@link #isEncoded}.
   */
  Fit decode(String codings) {
    List<String> applied = List.of(codings.toLowerCase(Locale.ROOT).split(",", CODINGS_MAX));
    Fit fit = Fit.FITS;
    for (String coding : applied.reversed()) {
      if (fit != Fit.FITS || undecoded || isPlainText()) {
        break;
      }
      switch (coding.strip()) {
        case "gzip", "x-gzip" -> fit = inflate(true);
        case "deflate" -> fit = inflate(false);
        case "", "identity", "none", "utf-8", "utf8", "binary" -> {}
        default -> undecoded = true;
      }
    }
    return fit;
  }

  /** Whether {@link #decode} failed. */
  boolean isEncoded() {
    return undecoded;
  }

  /** Turns the body into UTF-8, by the rule of {@link Charsets}. */
  Fit recode(Charset declared) {
    if (declared.equals(UTF_8)) {
      return Fit.FITS;
    }
    byte[] text = Charsets.toUtf8(toBytes(), declared);
    clear();
    return add(Unpooled.wrappedBuffer(text));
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

  /** A short compressed body may be sound UTF-8, but then has control characters around it. */
  private boolean isPlainText() {
    ByteBuf body = Unpooled.wrappedBuffer(bytes, 0, length);
    return body.forEachByte(it -> it < 0 || it >= ' ' || it == '\t' || it == '\n' || it == '\r') < 0
        && ByteBufUtil.isText(body, UTF_8);
  }

  private boolean isOversizedWith(int more) {
    return more > CallTransport.ANSWER_BYTES_MAX - length - skipped;
  }

  /** Each part passes the bounds as it comes, since a small body can inflate a thousandfold. */
  private Fit inflate(boolean gzip) {
    byte[] packed = toBytes();
    clear();
    var source = new ByteArrayInputStream(packed);
    try (var inflater = new Inflater(!hasZlibWrapper(packed));
        var in = gzip ? new GZIPInputStream(source) : new InflaterInputStream(source, inflater)) {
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
      undecoded = true;
    }
    return Fit.FITS;
  }

  /** RFC 1950, 2.2. Some services leave it out. */
  private static boolean hasZlibWrapper(byte[] packed) {
    return packed.length >= 2
        && (packed[0] & 0x0F) == 8
        && Unpooled.wrappedBuffer(packed).getUnsignedShort(0) % 31 == 0;
  }
}
