package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Optional;

/** The path and query of a request. Parts are percent-decoded only when they are asked for. */
public final class Target {
  private final String[] segments;
  private final String query;

  /** Splits {@code /path?query}. */
  public Target(String target) {
    if (!target.startsWith("/")) {
      throw new BadRequest("The path must start with a slash.");
    }
    int mark = target.indexOf('?');
    segments = target.substring(1, mark < 0 ? target.length() : mark).split("/", -1);
    query = mark < 0 ? "" : target.substring(mark + 1);
  }

  int segmentCount() {
    return segments.length;
  }

  String rawSegment(int index) {
    return segments[index];
  }

  String segment(int index) {
    // Only in a query does a plus stand for a space.
    return decode(segments[index].replace("+", "%2B"));
  }

  Optional<String> query(String name) {
    for (String pair : query.split("&")) {
      int equals = pair.indexOf('=');
      if (decode(equals < 0 ? pair : pair.substring(0, equals)).equals(name)) {
        return Optional.of(equals < 0 ? "" : decode(pair.substring(equals + 1)));
      }
    }
    return Optional.empty();
  }

  private static String decode(String text) {
    if (text.indexOf('%') < 0 && text.indexOf('+') < 0) {
      return text;
    }
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new BadRequest("The path or query has a malformed percent-escape.");
    }
  }
}
