package dev.holdfast.json.rules;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.Jdk8OptionalDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ReferenceType;

/** Reads the forms that Jackson writes, and would then refuse or take for other values. */
public final class WrittenForms extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  public static SimpleModule module() {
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
    return raw.isRecord()
            && raw.getRecordComponents().length > 0
            && annotationsIn(raw).noneMatch(WrittenForms::namesAKeysForm)
        ? new RecordKey(usual, raw)
        : usual;
  }

  private static boolean hasNoFormOfItsOwn(Class<?> type) {
    return annotationsIn(type)
        .filter(it -> !(it instanceof JsonFormat))
        .noneMatch(it -> it.annotationType().isAnnotationPresent(JacksonAnnotation.class));
  }

  private static boolean namesAKeysForm(Annotation it) {
    return it instanceof JsonValue
        || it instanceof JsonKey
        || (it instanceof JsonSerialize own && own.keyUsing() != ValueSerializer.None.class);
  }

  private static Stream<Annotation> annotationsIn(Class<?> type) {
    return Stream.of(
            new AnnotatedElement[] {type},
            type.getDeclaredFields(),
            type.getDeclaredMethods(),
            type.getMethods())
        .flatMap(Stream::of)
        .flatMap(it -> Stream.of(it.getAnnotations()));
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
    private final Class<?> type;
    private final String opening;
    private final boolean hasOneComponent;

    RecordKey(KeyDeserializer usual, Class<?> type) {
      this.usual = usual;
      this.type = type;
      opening = type.getSimpleName() + "[" + type.getRecordComponents()[0].getName() + "=";
      hasOneComponent = type.getRecordComponents().length == 1;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      Object inner = hasOneComponent ? between(opening, "]", text, context) : null;
      if (inner != null) {
        return inner;
      }
      Object whole = usual.deserializeKey(text, context);
      String shown = String.valueOf(whole);
      if (shown.equals(text)) {
        return whole;
      }
      // What its toString() has put around the text now, it may have put there before.
      int at = shown.indexOf(text);
      inner =
          at < 0
              ? null
              : between(shown.substring(0, at), shown.substring(at + text.length()), text, context);
      if (inner == null && text.startsWith(opening)) {
        throw context.weirdKeyException(type, text, "no constructor makes that record of a text");
      }
      return inner == null ? whole : inner;
    }

    /**
     * Returns the key that is made of the text between those two, if it is written as the whole.
     */
    private @Nullable Object between(
        String start, String end, String text, DeserializationContext context) {
      if (!text.startsWith(start) || !text.substring(start.length()).endsWith(end)) {
        return null;
      }
      String part = text.substring(start.length(), text.length() - end.length());
      try {
        Object key = usual.deserializeKey(part, context);
        return text.equals(String.valueOf(key)) ? key : null;
      } catch (JacksonException refused) {
        return null;
      }
    }
  }
}
