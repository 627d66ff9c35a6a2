package dev.holdfast.cli.changes;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.jsontype.TypeSerializer;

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

  /** Returns what writes a value's JSON in that form. A large one is never in memory as a whole. */
  static JacksonSerializable ofValue(@Nullable Object value) {
    return new JacksonSerializable.Base() {
      @Override
      public void serialize(JsonGenerator out, SerializationContext context) {
        context.writeValue(new Escaping(out), value);
      }

      @Override
      public void serializeWithType(
          JsonGenerator out, SerializationContext context, TypeSerializer types) {
        serialize(out, context);
      }
    };
  }

  private static final class Escaping extends JsonGeneratorDelegate {
    Escaping(JsonGenerator out) {
      super(out, /* delegateCopyMethods= */ false);
    }

    @Override
    public JsonGenerator writeName(String name) {
      return super.writeName(ofText(name));
    }

    @Override
    public JsonGenerator writeString(String text) {
      return super.writeString(ofText(text));
    }

    @Override
    public JsonGenerator writeNumber(BigDecimal number) {
      return fits(number) ? super.writeNumber(number) : super.writeString(number.toString());
    }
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
