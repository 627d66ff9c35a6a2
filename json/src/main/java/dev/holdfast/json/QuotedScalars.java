package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedWithParams;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.databind.util.ClassUtil;

/**
 * Reads a number or a boolean whose author has it written as text. What is between the quotes is
 * read as if it had none, so it meets the same checks and {@linkplain BoundedNumbers bounds}.
 */
final class QuotedScalars extends DelegatingDeserializer {
  private static final Pattern LITERAL =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?|true|false");

  private final boolean isQuoted;

  /** What a wrapper's {@code @JsonValue} is marked with. */
  private final @Nullable JsonFormat ownFormat;

  private QuotedScalars(
      ValueDeserializer<?> usual, @Nullable JsonFormat ownFormat, boolean isQuoted) {
    super(usual);
    this.ownFormat = ownFormat;
    this.isQuoted = isQuoted;
  }

  /** Returns {@code usual} itself for any other type. To Jackson a character is an integer. */
  static ValueDeserializer<?> around(ValueDeserializer<?> usual, BeanDescription.Supplier bean) {
    Class<?> type = bean.getBeanClass();
    LogicalType logical = usual.logicalType();
    boolean isLiteral =
        logical == LogicalType.Float
            || logical == LogicalType.Boolean
            || (logical == LogicalType.Integer && type != char.class && type != Character.class);
    if (wrapsANumber(usual, bean)) {
      return new QuotedScalars(
          usual, bean.get().findJsonValueAccessor().getAnnotation(JsonFormat.class), false);
    }
    return isLiteral ? new QuotedScalars(usual, null, false) : usual;
  }

  /** One whose creator takes text may read it in its author's own way, and is left to that. */
  private static boolean wrapsANumber(ValueDeserializer<?> usual, BeanDescription.Supplier bean) {
    if (!(usual instanceof BeanDeserializerBase reader)
        || reader.getValueInstantiator().canCreateFromString()) {
      return false;
    }
    AnnotatedMember value = bean.get().findJsonValueAccessor();
    AnnotatedWithParams creator = reader.getValueInstantiator().getDelegateCreator();
    return value != null
        && isNumber(value.getRawType())
        && (creator == null || isNumber(creator.getRawParameterType(0)));
  }

  private static boolean isNumber(Class<?> type) {
    return Number.class.isAssignableFrom(type.isPrimitive() ? ClassUtil.wrapperType(type) : type);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
    return new QuotedScalars(usual, ownFormat, isQuoted);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    ValueDeserializer<?> usual = super.createContextual(context, property).getDelegatee();
    JsonFormat marked = property == null ? null : property.getAnnotation(JsonFormat.class);
    JsonFormat format = marked == null ? ownFormat : marked;
    if (format != null
        && format.shape().isNumeric()
        && (handledType() == boolean.class || handledType() == Boolean.class)) {
      return new Bit(usual);
    }
    return format != null
            && format.shape() == JsonFormat.Shape.STRING
            && format.radix() == JsonFormat.DEFAULT_RADIX
        ? new QuotedScalars(usual, ownFormat, true)
        : usual;
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    if (!isQuoted || !in.hasToken(JsonToken.VALUE_STRING)) {
      return super.deserialize(in, context);
    }
    if (!LITERAL.matcher(in.getString()).matches()) {
      return context.reportInputMismatch(this, "not in the form of its type");
    }
    try (JsonParser bare = JsonParsers.of(in.getString().getBytes(US_ASCII))) {
      bare.nextToken();
      return super.deserialize(bare, context);
    }
  }

  /** A boolean whose author has it written as 0 or 1. */
  private static final class Bit extends DelegatingDeserializer {
    Bit(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Bit(usual);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      String number = in.hasToken(JsonToken.VALUE_NUMBER_INT) ? in.getString() : "";
      return switch (number) {
        case "0" -> false;
        case "1" -> true;
        default -> super.deserialize(in, context);
      };
    }
  }
}
