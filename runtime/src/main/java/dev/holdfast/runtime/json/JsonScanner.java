package dev.holdfast.runtime.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads the tokens of the usual subset of JSON, and throws {@link UnusualJson} at anything else,
 * such as an escape in a string or a very long number. Each method skips white space first.
 */
final class JsonScanner {
  private static final int END = -1;
  private static final int SKIP_DEPTH_MAX = 16;

  /** So many digits cannot overflow a long. */
  private static final int DIGITS_MAX = 18;

  private final byte[] json;
  private int offset;

  JsonScanner(byte[] json) {
    this.json = json;
  }

  boolean isAtEnd() {
    return peek() == END;
  }

  void expect(char token) {
    require(peek() == token);
    offset++;
  }

  /** Enters an object or an array, and returns whether it has a first member. */
  boolean open(char start, char end) {
    expect(start);
    return !take(end);
  }

  /** After a member of an object or an array, returns whether another follows. */
  boolean next(char end) {
    if (take(',')) {
      return true;
    }
    expect(end);
    return false;
  }

  /** Passes over a word such as {@code null}, if that comes next. */
  boolean take(String word) {
    if (peek() != word.charAt(0)) {
      return false;
    }
    for (int i = 0; i < word.length(); i++) {
      require(current() == word.charAt(i));
      offset++;
    }
    return true;
  }

  /** Passes over a range of {@code bytes}, if that comes next. */
  boolean take(byte[] bytes, int from, int to) {
    peek();
    int end = offset + to - from;
    if (end > json.length || !Arrays.equals(json, offset, end, bytes, from, to)) {
      return false;
    }
    offset = end;
    return true;
  }

  private boolean take(char token) {
    if (peek() != token) {
      return false;
    }
    offset++;
    return true;
  }

  boolean flag() {
    boolean isTrue = take("true");
    require(isTrue || take("false"));
    return isTrue;
  }

  /** A fraction or an exponent is left unread, and so fails whatever is expected next. */
  long integer() {
    boolean isNegative = take('-');
    boolean startsWithZero = current() == '0';
    int start = offset;
    long magnitude = digits();
    require(!startsWithZero || offset == start + 1);
    return isNegative ? -magnitude : magnitude;
  }

  double real() {
    peek();
    int start = offset;
    long whole = integer();
    if (current() != '.') {
      return (double) whole;
    }
    offset++;
    digits();
    return Double.parseDouble(new String(json, start, offset - start, ISO_8859_1));
  }

  String string() {
    expect('"');
    int start = offset;
    int end = start;
    int highBits = 0;
    for (; end < json.length && json[end] != '"'; end++) {
      require(json[end] != '\\' && (json[end] & 0xFF) >= ' ');
      highBits |= json[end];
    }
    require(end < json.length);
    offset = end + 1;
    if (highBits >= 0) {
      return new String(json, start, end - start, ISO_8859_1);
    }
    var text = new String(json, start, end - start, UTF_8);
    require(text.indexOf('\uFFFD') < 0); // The JDK puts this in the place of malformed UTF-8.
    return text;
  }

  /** Passes over a name and its value. The name must not be among {@code names}, and joins them. */
  void skipField(Set<String> names, int depth) {
    require(names.add(string()));
    expect(':');
    skipValue(depth);
  }

  private void skipValue(int depth) {
    require(depth < SKIP_DEPTH_MAX);
    switch (peek()) {
      case '{' -> {
        var names = new HashSet<String>();
        for (boolean more = open('{', '}'); more; more = next('}')) {
          skipField(names, depth + 1);
        }
      }
      case '[' -> {
        for (boolean more = open('[', ']'); more; more = next(']')) {
          skipValue(depth + 1);
        }
      }
      case '"' -> string();
      case 't', 'f' -> flag();
      case 'n' -> take("null");
      default -> real();
    }
  }

  private long digits() {
    int start = offset;
    long value = 0;
    for (int next = current(); next >= '0' && next <= '9'; next = current()) {
      value = 10 * value + (next - '0');
      offset++;
    }
    require(offset > start && offset - start <= DIGITS_MAX);
    return value;
  }

  private int peek() {
    int next = current();
    while (next == ' ' || next == '\n' || next == '\r' || next == '\t') {
      offset++;
      next = current();
    }
    return next;
  }

  private int current() {
    return offset < json.length ? json[offset] & 0xFF : END;
  }

  private static void require(boolean isUsual) {
    if (!isUsual) {
      throw new UnusualJson();
    }
  }
}
