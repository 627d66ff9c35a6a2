package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/**
 * Reads the simplest JSON: ASCII with no escapes, and whole numbers. At anything else it <em>gives
 * up</em>, without judging whether that is valid. From then on it finds nothing, and what it
 * returns means nothing.
 */
final class JsonCursor {
  /** A long holds any number of so many. */
  private static final int DIGITS_MAX = 18;

  private static final int END = -1;

  private final byte[] json;
  private int position;
  private boolean gaveUp;

  JsonCursor(byte[] json) {
    this.json = json;
  }

  static boolean standsForItself(int character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  }

  boolean hasGivenUp() {
    return gaveUp;
  }

  /** Returns whether the whole document has been understood. */
  boolean isAtEnd() {
    return peek() == END && position == json.length && !gaveUp;
  }

  void require(boolean expected) {
    if (!expected) {
      gaveUp = true;
      position = json.length;
    }
  }

  /** Passes the start of an array or an object, and returns whether it has anything in it. */
  boolean opens(char start, char end) {
    require(takes(start));
    return !gaveUp && !takes(end);
  }

  /** Passes what follows an element, and returns whether that was a comma. */
  boolean goesOnTo(char end) {
    boolean more = takes(',');
    require(more || takes(end));
    return more;
  }

  boolean takes(char sign) {
    boolean found = peek() == sign;
    position += found ? 1 : 0;
    return found;
  }

  boolean takes(String word) {
    return peek() == word.charAt(0) && takes(word.getBytes(ISO_8859_1), 0, word.length());
  }

  /** Passes the bytes of {@code source} in a range, if they come next. */
  boolean takes(byte[] source, int from, int to) {
    int end = peek() == END ? Integer.MAX_VALUE : position + to - from;
    boolean found = end <= json.length && Arrays.equals(json, position, end, source, from, to);
    position = found ? end : position;
    return found;
  }

  boolean flag() {
    boolean isTrue = takes("true");
    require(isTrue || takes("false"));
    return isTrue;
  }

  String text() {
    require(takes('"'));
    int start = position;
    int end = start;
    while (end < json.length && standsForItself(json[end])) {
      end++;
    }
    position = end + 1;
    require(end < json.length && json[end] == '"');
    return new String(json, start, end - start, ISO_8859_1);
  }

  int intNumber() {
    long value = longNumber();
    require(value == (int) value);
    return (int) value;
  }

  /** A point or an exponent is left, where no caller expects one. */
  long longNumber() {
    boolean negative = takes('-');
    int start = position;
    long value = 0;
    for (; position < json.length && json[position] >= '0' && json[position] <= '9'; position++) {
      value = value * 10 + (json[position] - '0');
    }
    int digits = position - start;
    require(
        digits > 0 && digits <= DIGITS_MAX && (json[start] != '0' || (digits == 1 && !negative)));
    return negative ? -value : value;
  }

  /** Passes white space, and returns the byte after it. */
  private int peek() {
    for (; position < json.length; position++) {
      byte next = json[position];
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next & 0xFF;
      }
    }
    return END;
  }
}
