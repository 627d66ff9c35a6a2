package dev.holdfast.json.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.core.exc.StreamReadException;

/**
 * Reads a name that has half a surrogate pair, which Jackson writes but refuses if it is escaped.
 */
public final class HalfPairs {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u((?i)d[89a-f]\\p{XDigit}{2})|.)");

  private HalfPairs() {}

  /** Reads in the usual way, and only after that refusal from a text without such escapes. */
  public static <V> V read(byte[] json, Supplier<V> usual, Function<String, V> fromText) {
    try {
      return usual.get();
    } catch (StreamReadException e) {
      if (!String.valueOf(e.getOriginalMessage()).contains("surrogate")) {
        throw e;
      }
      String text = new String(json, UTF_8);
      if (!Arrays.equals(text.getBytes(UTF_8), json)) {
        throw e; // It is not UTF-8.
      }
      return fromText.apply(unescaped(text));
    }
  }

  public static String unescaped(String json) {
    return ESCAPE.matcher(json).replaceAll(HalfPairs::replacement);
  }

  private static String replacement(MatchResult escape) {
    String surrogate = escape.group(1);
    return surrogate == null ? "$0" : Character.toString(Integer.parseInt(surrogate, 16));
  }
}
