package dev.holdfast.json;

import java.util.Date;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jackson.JsonValueSerializer;
import tools.jackson.databind.type.MapType;

/** The rules for the keys of a map that are not strings, since JSON has no other kind. */
final class MapKeys {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

  private MapKeys() {}

  /** Refuses two spellings of one key, such as "0" and "-0". One would replace the other. */
  static final class Distinct extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyMapDeserializer(
        DeserializationConfig config,
        MapType type,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> usual) {
      return isText(type.getKeyType()) ? usual : new OneMap(usual);
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(
        DeserializationConfig config, JavaType type, KeyDeserializer usual) {
      return isText(type) ? usual : new OneKey(usual, type.getRawClass());
    }

    private static boolean isText(JavaType type) {
      return type.isTypeOrSuperTypeOf(String.class);
    }
  }

  /** Refuses to write a key by a {@code toString()} that renaming its class would change. */
  static final class Scalar extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType type,
        BeanDescription.Supplier bean,
        ValueSerializer<?> usual) {
      boolean hasParts = type.isRecordType() || type.isContainerType() || type.isReferenceType();
      boolean hasText = usual instanceof JsonValueSerializer || type.hasRawClass(byte[].class);
      return hasParts && !hasText ? new Refusal() : usual;
    }
  }

  private static final class Refusal extends ValueSerializer<Object> {
    @Override
    public void serialize(Object key, JsonGenerator out, SerializationContext context) {
      throw new IllegalArgumentException(
          key.getClass().getName()
              + " cannot be the key of a map in a call's JSON. Use a String, or a list of records");
    }
  }

  /** The keys of the map that is being read. */
  private record Seen(Set<Object> keys) {}

  private static final class OneMap extends DelegatingDeserializer {
    OneMap(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new OneMap(usual);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      Object enclosing = context.getAttribute(Seen.class);
      var seen = new Seen(new HashSet<>());
      context.setAttribute(Seen.class, seen);
      Object map = super.deserialize(in, context);
      context.setAttribute(Seen.class, enclosing);
      // Its order may take unequal keys for one, such as the decimals 1.0 and 1.00.
      return map instanceof SortedMap<?, ?> sorted && sorted.size() < seen.keys.size()
          ? context.reportInputMismatch(this, "two keys are the same in the map's order")
          : map;
    }
  }

  private static final class OneKey extends KeyDeserializer {
    private final KeyDeserializer usual;
    private final Class<?> type;

    OneKey(KeyDeserializer usual, Class<?> type) {
      this.usual = usual;
      this.type = type;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      Object key = usual.deserializeKey(text, context);
      if (key instanceof UUID || key instanceof Date) {
        // Jackson guesses at these as keys, so they must pass as values too.
        context.readTreeAsValue(context.getNodeFactory().stringNode(text), type);
      }
      if (key == null
          || (isPlainNumber(key) && !JSON_NUMBER.matcher(text).matches())
          || (key instanceof Number number && !BoundedNumbers.isInBounds(number))
          || (key instanceof Byte wrapped && wrapped < 0 && !text.startsWith("-"))
          || (key instanceof Locale locale && !LocaleText.isWellFormed(text, locale))
          || (context.getAttribute(Seen.class) instanceof Seen seen && !seen.keys.add(key))) {
        throw context.weirdKeyException(
            type, text, "empty, ill-formed, out of bounds, or the same as an earlier key");
      }
      return key;
    }

    /** An author's own kind of number may have a spelling of its own. */
    private static boolean isPlainNumber(Object key) {
      return key instanceof Number && key.getClass().getName().startsWith("java.");
    }
  }
}
