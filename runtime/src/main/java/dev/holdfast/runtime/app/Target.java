package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/** The path and query of a request. Parts are percent-decoded only when they are asked for. */
public final class Target {
  private static final char ASCII_MAX = 0x7f;
  private static final int USUAL_SEGMENTS_MAX = 5;

  private final String target;
  private final int pathEnd;

  /** Where each segment's slash is, and then where the path ends. */
  private final int[] slashes;

  private final int segmentCount;

  /** Splits {@code /path?query}. */
  public Target(String target) {
    if (!target.startsWith("/")) {
      throw new BadRequest("The path must start with a slash.");
    }
    this.target = target;
    int mark = target.indexOf('?');
    pathEnd = mark < 0 ? target.length() : mark;
    int[] found = new int[USUAL_SEGMENTS_MAX + 1];
    int count = 0;
    for (int at = 0; at < pathEnd; found[++count] = at) {
      at = endOfSegment(at);
      found = count + 1 < found.length ? found : Arrays.copyOf(found, 2 * found.length);
    }
    slashes = found;
    segmentCount = count;
  }

  int segmentCount() {
    return segmentCount;
  }

  /** Returns whether a segment is {@code text}, as the client sent it. */
  boolean segmentIs(int index, String text) {
    int start = slashes[index] + 1;
    return slashes[index + 1] - start == text.length() && target.startsWith(text, start);
  }

  String segment(int index) {
    // Only in a query does a plus stand for a space.
    return decode(target.substring(slashes[index] + 1, slashes[index + 1]).replace("+", "%2B"));
  }

  /** Returns the value of a parameter. */
  public Optional<String> query(String name) {
    String query = target.substring(Math.min(pathEnd + 1, target.length()));
    for (String pair : query.split("&")) {
      int equals = pair.indexOf('=');
      if (decode(equals < 0 ? pair : pair.substring(0, equals)).equals(name)) {
        return Optional.of(equals < 0 ? "" : decode(pair.substring(equals + 1)));
      }
    }
    return Optional.empty();
  }

  private int endOfSegment(int slash) {
    int next = target.indexOf('/', slash + 1, pathEnd);
    return next < 0 ? pathEnd : next;
  }

  private static String decode(String text) {
    return decode(text, UTF_8);
  }

  static String decode(String text, Charset declared) {
    if (isPlain(text)) {
      return text;
    }
    var bytes = ByteBuffer.allocate(text.length());
    try {
      for (int at = 0; at < text.length(); at++) {
        char next = text.charAt(at);
        if (next > ASCII_MAX) {
          throw malformed();
        } else if (next == '%') {
          bytes.put((byte) HexFormat.fromHexDigits(text, at + 1, at + 3));
          at += 2;
        } else {
          bytes.put((byte) (next == '+' ? ' ' : next));
        }
      }
      byte[] sent = Arrays.copyOf(bytes.array(), bytes.position());
      return Charsets.decode(Charsets.toUtf8(sent, declared), UTF_8).orElseThrow(Target::malformed);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  private static boolean isPlain(String text) {
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next == '%' || next == '+' || next > ASCII_MAX) {
        return false;
      }
    }
    return true;
  }

  private static BadRequest malformed() {
    return new BadRequest("The path and query must be percent-encoded UTF-8.");
  }
}
