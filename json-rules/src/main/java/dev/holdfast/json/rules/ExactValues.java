package dev.holdfast.json.rules;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonFormat;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.JDKKeySerializers;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/**
 * Writes only {@linkplain JsonTypes types that come back as they were}, and refuses the few values
 * and keys of them that would not. No message shows a value, which may be a secret.
 */
final class ExactValues extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
    Class<?> type = bean.getBeanClass();
    if (JsonTypes.isRefused(bean)) {
      return new Checked(
          usual,
          it -> !JsonTypes.hasPattern(type, it),
          unused -> {
            throw new JsonTypes.Refused(type);
          });
    }
    if (Stream.of(Locale.class, TimeZone.class, InetAddress.class)
        .anyMatch(it -> it.isAssignableFrom(type))) {
      return new Checked(usual, unused -> true, ExactValues::requireWholeInText);
    }
    if (type == QName.class) {
      return new Checked(usual, it -> !isWrittenAsObject(it), ExactValues::requireNoPrefix);
    }
    List<AnnotatedMember> sorted =
        JsonTypes.isOfTheJdk(type) ? List.of() : SortedProperties.of(bean.get());
    if (sorted.isEmpty()) {
      return usual;
    }
    JsonMapper plain = plainMapper().build();
    return new Checked(
        usual, unused -> true, it -> SortedProperties.requireOrderKept(it, sorted, plain));
  }

  @Override
  public ValueSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    ValueSerializer<?> whole = ofWholeKeys(type, usual);
    return JsonTypes.isUntyped(type.getRawClass()) ? new MixedKeys(whole) : whole;
  }

  private static ValueSerializer<?> ofWholeKeys(JavaType type, ValueSerializer<?> usual) {
    boolean isAlwaysWhole = type.isFinal() && JsonTypes.isKey(type.getRawClass());
    if (isAlwaysWhole || !(usual instanceof JDKKeySerializers.Default)) {
      return usual;
    }
    JsonMapper plain =
        plainMapper()
            .changeDefaultVisibility(it -> it.withFieldVisibility(JsonAutoDetect.Visibility.ANY))
            .build();
    boolean isCompound =
        (type.isRecordType() || type.isContainerType() || type.isReferenceType())
            && !hasReader(type.getRawClass(), plain);
    Predicate<@Nullable BeanProperty> isNeededIn =
        property -> {
          if (isCompound && !hasKeyReader(property)) {
            throw refusalOfKey(type.getRawClass());
          }
          return !hasKeyReader(property);
        };
    return new Checked(usual, isNeededIn, key -> requireKey(key, type.getRawClass(), plain));
  }

  /** A shared mapper would keep the classes of every jar that was ever loaded. */
  private static JsonMapper.Builder plainMapper() {
    return JsonMapper.builder()
        .addModule(WrittenForms.module())
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
  }

  private static void requireWholeInText(Object value) {
    String cure =
        // The JDK has two names for Nynorsk, and its tag gives the newer.
        value instanceof Locale it
                && !it.equals(Locale.forLanguageTag(it.toLanguageTag()))
                && !it.toString().equals("no_NO_NY")
            ? "Make it with Locale.forLanguageTag"
            : value instanceof TimeZone it && !TimeZone.getTimeZone(it.getID()).hasSameRules(it)
                ? "Use a ZoneId"
                : value instanceof InetAddress it && !it.toString().startsWith("/")
                    ? "Send its name or its address as a String"
                    : null;
    if (cure != null) {
      throw new IllegalStateException(
          "This %s would not come back from JSON as it was. %s."
              .formatted(value.getClass().getName(), cure));
    }
  }

  private static boolean isWrittenAsObject(@Nullable BeanProperty property) {
    JsonFormat form = property == null ? null : property.getAnnotation(JsonFormat.class);
    return form != null && form.shape() == JsonFormat.Shape.OBJECT;
  }

  private static void requireNoPrefix(Object name) {
    if (!((QName) name).getPrefix().isEmpty()) {
      throw new IllegalStateException(
          "This QName would lose its prefix in JSON. Make it without one, or give the property"
              + " @JsonFormat(shape = OBJECT).");
    }
  }

  private static boolean hasKeyReader(@Nullable BeanProperty property) {
    JsonDeserialize form = property == null ? null : property.getAnnotation(JsonDeserialize.class);
    return form != null && form.keyUsing() != KeyDeserializer.None.class;
  }

  private static void requireKey(Object key, Class<?> declared, JsonMapper plain) {
    Class<?> type = key.getClass();
    if (!JsonTypes.isKey(type)
        && (JsonTypes.isOfTheJdk(type)
            || !(comesBack(key, declared, plain) || comesBack(key, type, plain)))) {
      throw refusalOfKey(type);
    }
  }

  private static JsonTypes.Refused refusalOfKey(Class<?> type) {
    return new JsonTypes.Refused(
        type.getName()
            + " is a map's key that would not come back from its text. Use a String or a list of"
            + " records, or put @JsonKey on a method that returns its text.");
  }

  private static boolean hasReader(Class<?> key, JsonMapper plain) {
    try {
      plain.readValue("{}", plain.getTypeFactory().constructMapType(Map.class, key, Integer.class));
      return true;
    } catch (JacksonException ignored) {
      return false;
    }
  }

  /** A class may have no {@code equals()}, and then its fields decide. */
  private static boolean comesBack(Object key, Class<?> declared, JsonMapper plain) {
    JavaType map = plain.getTypeFactory().constructMapType(Map.class, declared, Integer.class);
    try {
      Object read =
          plain.<Map<?, ?>>convertValue(Map.of(key.toString(), 0), map).keySet().iterator().next();
      return key.equals(read)
          || (key.getClass().isInstance(read)
              && plain.valueToTree(key).equals(plain.valueToTree(read)));
    } catch (JacksonException ignored) {
      return false;
    }
  }

  /** Checks each value before it is written, in the properties that need it. */
  private static final class Checked extends DelegatingSerializer {
    private final Predicate<@Nullable BeanProperty> isNeededIn;
    private final Consumer<Object> check;

    Checked(
        ValueSerializer<?> usual,
        Predicate<@Nullable BeanProperty> isNeededIn,
        Consumer<Object> check) {
      super(usual);
      this.isNeededIn = isNeededIn;
      this.check = check;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> usual) {
      return new Checked(usual, isNeededIn, check);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> usual = context.handleSecondaryContextualization(_delegatee, property);
      return isNeededIn.test(property) ? newDelegatingInstance(usual) : usual;
    }

    /** Null means no change, which Jackson's own method would take for a serializer. */
    @Override
    public ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      ValueSerializer<?> changed = _delegatee.withFormatOverrides(config, format);
      return changed == null ? this : newDelegatingInstance(changed);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      check.accept(value);
      super.serialize(value, out, context);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializationContext context, TypeSerializer types) {
      check.accept(value);
      super.serializeWithType(value, out, context, types);
    }
  }
}
