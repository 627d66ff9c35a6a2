package dev.holdfast.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedWithParams;
import tools.jackson.databind.util.ClassUtil;

/** Reads a number or a boolean in the shape that its {@code @JsonFormat} has a node write. */
final class ShapedScalars extends DelegatingDeserializer {
  private final JsonFormat.Shape shape;

  private ShapedScalars(ValueDeserializer<?> usual, JsonFormat.Shape shape) {
    super(usual);
    this.shape = shape;
  }

  static final class Modifier extends ValueDeserializerModifier {
    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
      Class<?> type = bean.getBeanClass();
      if (wrapsANumber(usual, bean)) {
        JsonFormat own = bean.get().findJsonValueAccessor().getAnnotation(JsonFormat.class);
        return new ShapedScalars(usual, shapeOf(own));
      }
      return boxed(type) == Boolean.class || isNumber(type)
          ? new ShapedScalars(usual, JsonFormat.Shape.ANY)
          : usual;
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
      return Number.class.isAssignableFrom(boxed(type));
    }
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
    return new ShapedScalars(usual, shape);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    ValueDeserializer<?> usual = super.createContextual(context, property).getDelegatee();
    JsonFormat format = property == null ? null : property.getAnnotation(JsonFormat.class);
    JsonFormat.Shape here = format == null ? shape : shapeOf(format);
    return here == JsonFormat.Shape.ANY ? usual : new ShapedScalars(usual, here);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    if (shape == JsonFormat.Shape.STRING
        && in.hasToken(JsonToken.VALUE_STRING)
        && in.getString().matches("-?\\d\\S*|true|false")) {
      return Holdfast.JSON.readValue(in.getString(), handledType());
    }
    if (shape.isNumeric()
        && boxed(handledType()) == Boolean.class
        && in.hasToken(JsonToken.VALUE_NUMBER_INT)
        && in.getString().matches("[01]")) {
      return in.getIntValue() == 1;
    }
    return super.deserialize(in, context);
  }

  private static JsonFormat.Shape shapeOf(@Nullable JsonFormat format) {
    return format == null || format.radix() != JsonFormat.DEFAULT_RADIX
        ? JsonFormat.Shape.ANY
        : format.shape();
  }

  private static Class<?> boxed(Class<?> type) {
    return type.isPrimitive() ? ClassUtil.wrapperType(type) : type;
  }
}
