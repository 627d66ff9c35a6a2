package dev.holdfast.runtime.work.call;

import java.util.regex.Pattern;

/** Checks a call's path and query, which may hold users' text, in the turn that makes the call. */
final class CallPaths {
  /**
   * Servers differ in what they decode before they resolve a path, in whether a backslash divides
   * it, and in whether a semicolon ends a segment's name.
   */
  private static final Pattern DOT_SEGMENT =
      Pattern.compile("(?i)(/|\\\\|%2f|%5c)(\\.|%2e){1,2}($|/|\\\\|;|%2f|%5c|%3b)");

  private CallPaths() {}

  /** Returns a target that stays under its destination's URL. No error quotes it, for the log. */
  static String require(String target) {
    boolean isValid = target.startsWith("/");
    boolean mayHaveDot = false;
    for (int i = 0; i < target.length(); i++) {
      char next = target.charAt(i);
      isValid &= next > ' ' && next <= '~';
      mayHaveDot |= next == '.' || next == '%';
    }
    if (!isValid) {
      throw new IllegalArgumentException("a path starts with / and is percent-encoded");
    }
    int query = target.indexOf('?');
    if (mayHaveDot
        && DOT_SEGMENT.matcher(target).region(0, query < 0 ? target.length() : query).find()) {
      throw new IllegalArgumentException(
          "a path has no segment . or .., encoded or not: it could leave its destination's URL");
    }
    return target;
  }
}
