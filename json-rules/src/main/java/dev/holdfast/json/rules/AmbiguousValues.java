package dev.holdfast.json.rules;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/**
 * Refuses to write a value that a helper method would turn into another: a record's {@code getX()}
 * that differs from its component {@code x}, or an enum's {@code toString()} that another constant
 * shares or that its own creator reads as another constant. Ignoring the helper would be no safer,
 * since {@code getCard()} may be there to mask a card's number. Nor does it write null for an empty
 * optional that {@linkplain #mayHoldNull may hold one}.
 */
public final class AmbiguousValues extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    writers.replaceAll(it ->
        it.getClass() == BeanPropertyWriter.class && mayHoldNull(it.getType())
            ? new AbsentIfEmpty(it, it.getFullName())
            : it);
    if (!bean.getBeanClass().isRecord()) {
      return writers;
    }
    for (RecordComponent component : bean.getBeanClass().getRecordComponents()) {
      for (BeanPropertyDefinition property : bean.get().findProperties()) {
        if (property.getInternalName().equals(component.getName())
            && property.hasGetter()
            && isUnmarkedHelper(property.getGetter().getAnnotated(), component)) {
          writers.replaceAll(
              it -> it.getName().equals(property.getName()) ? new Compared(it, component) : it);
        }
      }
    }
    return writers;
  }

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
    return mayHoldNull(bean.getType()) ? new NeverEmpty(usual) : usual;
  }

  @Override
  public ValueSerializer<?> modifyEnumSerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    requireOwnConstants(type.getRawClass(), bean);
    return usual;
  }

  @Override
  public ValueSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    requireOwnConstants(type.getRawClass(), bean);
    return usual;
  }

  /** Returns whether this is an optional whose content has a value that is written as null. */
  static boolean mayHoldNull(JavaType type) {
    return type.hasRawClass(Optional.class)
        && (type.getContentType().isReferenceType()
            || (type.getContentType().isTypeOrSubTypeOf(JsonNode.class)
                && type.getContentType().isTypeOrSuperTypeOf(NullNode.class)));
  }

  private static boolean isUnmarkedHelper(Method getter, RecordComponent component) {
    return !getter.getName().equals(component.getName())
        && !getter.isAnnotationPresent(JsonProperty.class)
        && !getter.isAnnotationPresent(JsonGetter.class)
        && !getter.isAnnotationPresent(JsonUnwrapped.class);
  }

  private static void requireOwnConstants(Class<?> written, BeanDescription.Supplier bean) {
    // A constant with a body has a class of its own.
    Class<?> type = written.isAnonymousClass() ? written.getSuperclass() : written;
    if (!type.isEnum() || bean.get().findJsonValueAccessor() != null) {
      return;
    }
    boolean hasCreator =
        Stream.of(type.getDeclaredMethods())
            .anyMatch(it -> it.isAnnotationPresent(JsonCreator.class));
    var plain = new JsonMapper();
    requireDistinctTexts(type, plain);
    for (Object constant : type.getEnumConstants()) {
      if (hasCreator && isMisread((Enum<?>) constant, plain)) {
        throw new IllegalStateException(
            "%s.%s is sent as its toString(), which its @JsonCreator reads as something else. Put @JsonValue on a method that returns what the creator reads."
                .formatted(type.getName(), ((Enum<?>) constant).name()));
      }
    }
  }

  /** An annotation may give a constant another text than its {@code toString()}. */
  private static void requireDistinctTexts(Class<?> type, JsonMapper plain) {
    var earlier = new HashMap<String, Enum<?>>();
    for (Object constant : type.getEnumConstants()) {
      Enum<?> twin = earlier.put(constant.toString(), (Enum<?>) constant);
      if (twin != null && plain.valueToTree(twin).equals(plain.valueToTree(constant))) {
        throw new IllegalStateException(
            "%s.%s and %s have one toString(), and would be sent alike. Put @JsonValue on a method that tells them apart."
                .formatted(type.getName(), twin.name(), ((Enum<?>) constant).name()));
      }
    }
  }

  private static boolean isMisread(Enum<?> constant, JsonMapper plain) {
    try {
      return !constant.toString().equals(constant.name())
          && plain.readValue(plain.writeValueAsBytes(constant), constant.getDeclaringClass())
              != constant;
    } catch (JacksonException ignored) {
      return false; // A reader is told of a creator that throws, and gets no wrong value.
    }
  }

  private static class AbsentIfEmpty extends BeanPropertyWriter {
    AbsentIfEmpty(BeanPropertyWriter usual, PropertyName name) {
      super(usual, name);
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new AbsentIfEmpty(this, name);
    }

    @Override
    public void serializeAsProperty(Object record, JsonGenerator out, SerializationContext context)
        throws Exception {
      if (!mayHoldNull(getType()) || !Optional.empty().equals(get(record))) {
        super.serializeAsProperty(record, out, context);
      }
    }
  }

  private static final class NeverEmpty extends DelegatingSerializer {
    NeverEmpty(ValueSerializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> usual) {
      return new NeverEmpty(usual);
    }

    @Override
    public void serialize(Object optional, JsonGenerator out, SerializationContext context) {
      if (Optional.empty().equals(optional)) {
        throw new IllegalStateException(
            "An empty Optional of an Optional or a JsonNode would be read as a full one. Make it a"
                + " record's component, or flatten it.");
      }
      super.serialize(optional, out, context);
    }
  }

  /** A getter that only repeats its component, as for an interface, is harmless. */
  private static final class Compared extends AbsentIfEmpty {
    private final Method accessor;

    Compared(BeanPropertyWriter usual, RecordComponent component) {
      this(usual, usual.getFullName(), component.getAccessor());
      accessor.setAccessible(true);
    }

    private Compared(BeanPropertyWriter usual, PropertyName name, Method accessor) {
      super(usual, name);
      this.accessor = accessor;
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new Compared(this, name, accessor);
    }

    @Override
    public void serializeAsProperty(Object record, JsonGenerator out, SerializationContext context)
        throws Exception {
      requireSameJson(record, context);
      super.serializeAsProperty(record, out, context);
    }

    @Override
    public void serializeAsElement(Object record, JsonGenerator out, SerializationContext context)
        throws Exception {
      requireSameJson(record, context);
      super.serializeAsElement(record, out, context);
    }

    /** The message shows neither value, since one may be a secret. */
    private void requireSameJson(Object record, SerializationContext context) throws Exception {
      Object own = accessor.invoke(record);
      Object helpers = get(record);
      boolean bothSayNothing =
          own == null
              && (helpers instanceof Collection<?> list
                  ? list.isEmpty()
                  : Map.of().equals(helpers));
      if (!bothSayNothing
          && !Objects.deepEquals(own, helpers)
          && !context.valueToTree(own).toString().equals(context.valueToTree(helpers).toString())) {
        throw new IllegalStateException(
            "%s.%s() differs from the component %s, and would be sent in its place. Put @JsonProperty(\"%s\") on whichever of the two should be sent."
                .formatted(
                    record.getClass().getName(),
                    getMember().getName(),
                    accessor.getName(),
                    getName()));
      }
    }
  }
}
