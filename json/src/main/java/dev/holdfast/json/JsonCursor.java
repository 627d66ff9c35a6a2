package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Reads the simplest JSON: ASCII with no escapes, and whole numbers. At anything else it <em>gives
 * up</em>, without judging whether that is valid. From then on it finds nothing, and what it
 * returns means nothing.
 */
final class JsonCursor {
  /** A long holds any number of so many. */
  private static final int DIGITS_MAX = 18;

  private static final int END = -1;
  private static final byte[] NULL = "null".getBytes(ISO_8859_1);
  private static final byte[] TRUE = "true".getBytes(ISO_8859_1);
  private static final byte[] FALSE = "false".getBytes(ISO_8859_1);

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

  /** Passes {@code null}, if that comes next. */
  boolean takesNull() {
    return peek() == 'n' && takes(NULL, 0);
  }

  /** Passes all but the first bytes of {@code source}, if they come next. */
  boolean takes(byte[] source, int skipped) {
    if (peek() == END || source.length - skipped > json.length - position) {
      return false;
    }
    int at = position;
    for (int i = skipped; i < source.length; i++) {
      if (json[at++] != source[i]) {
        return false;
      }
    }
    position = at;
    return true;
  }

  boolean flag() {
    boolean isTrue = takes(TRUE, 0);
    require(isTrue || takes(FALSE, 0));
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
    int end = start;
    for (; end < json.length && json[end] >= '0' && json[end] <= '9'; end++) {
      value = value * 10 + (json[end] - '0');
    }
    position = end;
    int digits = end - start;
    require(
        digits > 0 && digits <= DIGITS_MAX && (json[start] != '0' || (digits == 1 && !negative)));
    return negative ? -value : value;
  }

  /** Passes white space, and returns the byte after it. */
  private int peek() {
    return position < json.length && json[position] > ' ' ? json[position] : peekPastSpace();
  }

  private int peekPastSpace() {
    for (; position < json.length; position++) {
      byte next = json[position];
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next & 0xFF;
      }
    }
    return END;
  }
}
