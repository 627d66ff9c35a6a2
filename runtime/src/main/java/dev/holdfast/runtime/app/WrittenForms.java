package dev.holdfast.runtime.app;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonFormat;
import java.lang.reflect.AnnotatedElement;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.Jdk8OptionalDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ReferenceType;

/**
 * Reads the forms that Jackson writes, and would then refuse or take for other values.
 *
 * <p>The Java client may depend on no other module, so it has a copy. Its tests try both.
 */
final class WrittenForms extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  static SimpleModule module() {
    return new SimpleModule("forms")
        .setDeserializerModifier(new WrittenForms())
        .setDeserializers(new Optionals());
  }

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> usual) {
    return bean.get().findJsonValueAccessor() == null && hasNoFormOfItsOwn(type.getRawClass())
        ? new Numbered(usual)
        : usual;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer usual) {
    Class<?> raw = type.getRawClass();
    return raw.isRecord() && raw.getRecordComponents().length == 1 && hasNoFormOfItsOwn(raw)
        ? new RecordKey(usual, raw)
        : usual;
  }

  private static boolean hasNoFormOfItsOwn(Class<?> type) {
    return Stream.of(
            new AnnotatedElement[] {type},
            type.getDeclaredFields(),
            type.getDeclaredMethods(),
            type.getMethods())
        .flatMap(Stream::of)
        .flatMap(it -> Stream.of(it.getAnnotations()))
        .filter(it -> !(it instanceof JsonFormat))
        .noneMatch(it -> it.annotationType().isAnnotationPresent(JacksonAnnotation.class));
  }

  /** Jackson shows its reader of {@link Optional} to no modifier, so that is replaced. */
  private static final class Optionals extends SimpleDeserializers {
    @Override
    public @Nullable ValueDeserializer<?> findReferenceDeserializer(
        ReferenceType type,
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        @Nullable TypeDeserializer subtypes,
        @Nullable ValueDeserializer<?> content) {
      return AmbiguousValues.mayHoldNull(type)
          ? new EmptyIfAbsent(new Jdk8OptionalDeserializer(type, null, subtypes, content))
          : null;
    }
  }

  /** An optional whose null stands for its content, so that an empty one is left out. */
  private static final class EmptyIfAbsent extends DelegatingDeserializer {
    EmptyIfAbsent(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new EmptyIfAbsent(usual);
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) {
      return Optional.empty();
    }
  }

  /** An enum whose author has it written as its ordinal. */
  private static final class Numbered extends DelegatingDeserializer {
    Numbered(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Numbered(usual);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> numbered = super.createContextual(context, property);
      JsonFormat.Shape shape = findFormatOverrides(context, property, handledType()).getShape();
      JsonFormat own = handledType().getAnnotation(JsonFormat.class);
      return (shape == JsonFormat.Shape.ANY && own != null ? own.shape() : shape).isNumeric()
          ? numbered
          : numbered.getDelegatee();
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      Object[] constants = handledType().getEnumConstants();
      int ordinal = in.hasToken(JsonToken.VALUE_NUMBER_INT) ? in.getIntValue() : -1;
      return ordinal >= 0 && ordinal < constants.length
          ? constants[ordinal]
          : super.deserialize(in, context);
    }
  }

  /** A key such as {@code Sku[code=a]}, all of which Jackson would take for the code. */
  private static final class RecordKey extends KeyDeserializer {
    private final KeyDeserializer usual;
    private final String opening;

    RecordKey(KeyDeserializer usual, Class<?> type) {
      this.usual = usual;
      opening = type.getSimpleName() + "[" + type.getRecordComponents()[0].getName() + "=";
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      if (text.startsWith(opening) && text.endsWith("]")) {
        Object key =
            usual.deserializeKey(text.substring(opening.length(), text.length() - 1), context);
        if (text.equals(String.valueOf(key))) {
          return key;
        }
      }
      return usual.deserializeKey(text, context);
    }
  }
}
