package dev.holdfast.cli.changes;

import dev.holdfast.codec.PlainValues.Pair;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each key and value a form that PostgreSQL can store, and that no other has. */
final class PostgresForms {
  /** A NUL, half a surrogate pair, or a backslash that would pass for the start of an escape. */
  private static final Pattern UNSTORABLE =
      Pattern.compile("[\\x00\\p{Cs}]|\\\\(?=u(?:0000|005c|d[89a-f][0-9a-f]{2}))");

  private static final int WHOLE_DIGITS_MAX = 131_072;
  private static final int DECIMALS_MAX = 16_383;

  private PostgresForms() {}

  /** Escapes can make it longer than a row of an index, but the server compresses them away. */
  static String ofKey(Object key) {
    return ofText(key.toString());
  }

  /** Takes what {@link dev.holdfast.codec.PlainValues} has read. */
  static @Nullable Object ofValue(@Nullable Object value) {
    return switch (value) {
      case String text -> ofText(text);
      case BigDecimal number when !fits(number) -> number.toString();
      case List<?> list -> list.stream().map(PostgresForms::ofValue).toList();
      case Pair pair -> new Pair(ofValue(pair.key()), ofValue(pair.value()));
      case Map<?, ?> map -> {
        var form = LinkedHashMap.<String, @Nullable Object>newLinkedHashMap(map.size());
        map.forEach((name, it) -> form.put(ofText(name.toString()), ofValue(it)));
        yield form;
      }
      case null, default -> value;
    };
  }

  private static boolean fits(BigDecimal number) {
    return number.scale() <= DECIMALS_MAX
        && (long) number.precision() - number.scale() <= WHOLE_DIGITS_MAX;
  }

  private static String ofText(String text) {
    return isPlain(text)
        ? text
        : UNSTORABLE
            .matcher(text)
            .replaceAll(it -> "\\\\u" + HexFormat.of().toHexDigits(text.charAt(it.start())));
  }

  /** Spares most text the pattern, which is slow. */
  private static boolean isPlain(String text) {
    for (int at = 0; at < text.length(); at++) {
      char it = text.charAt(at);
      if (it == 0 || it == '\\' || Character.isSurrogate(it)) {
        return false;
      }
    }
    return true;
  }
}
