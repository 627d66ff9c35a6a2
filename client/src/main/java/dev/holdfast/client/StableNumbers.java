package dev.holdfast.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.ser.std.ToStringSerializerBase;

/**
 * Spells a float or a double as Java 19 and later do, wherever it is sent as text. Java 17 gives
 * some more digits, and a node knows a repeat by its bytes.
 */
final class StableNumbers extends ValueSerializerModifier {
  static SimpleModule module() {
    return new SimpleModule("numbers")
        .addKeySerializer(Float.class, new Key())
        .addKeySerializer(Double.class, new Key())
        .setSerializerModifier(new StableNumbers());
  }

  static String textOf(Object value) {
    if (value instanceof Float number) {
      return NumberOutput.toString(number, true);
    }
    return value instanceof Double number ? NumberOutput.toString(number, true) : value.toString();
  }

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
    Class<?> type = bean.getBeanClass();
    return type == float.class
            || type == double.class
            || type == Float.class
            || type == Double.class
            || type == Number.class
        ? new MaybeText(usual)
        : usual;
  }

  private static final class Key extends ValueSerializer<Object> {
    @Override
    public void serialize(Object number, JsonGenerator out, SerializationContext context) {
      out.writeName(textOf(number));
    }
  }

  /** Waits to see its property, whose format may have it written as a string. */
  private static final class MaybeText extends DelegatingSerializer {
    MaybeText(ValueSerializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> usual) {
      return new MaybeText(usual);
    }

    /** Null means no change, which Jackson's own method would take for a serializer. */
    @Override
    public ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      return this;
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> usual = context.handleSecondaryContextualization(_delegatee, property);
      return usual instanceof ToStringSerializer ? new Text() : usual;
    }
  }

  private static final class Text extends ToStringSerializerBase {
    Text() {
      super(Object.class);
    }

    @Override
    public String valueToString(Object number) {
      return textOf(number);
    }
  }
}
