package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Refuses JSON that lacks a primitive which is set through a field or a setter, since Jackson
 * requires only a constructor's parameters. A field that its class has given another value than
 * zero or false has a default, and may be left out.
 */
final class RequiredFields extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The primitives that the JSON has given to the object that is being read. */
  private record Given(Set<BeanPropertyDefinition> properties) {}

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder parts) {
    if (parts.getValueInstantiator().canCreateUsingDelegate()) {
      return parts;
    }
    for (BeanPropertyDefinition declared : bean.get().findProperties()) {
      SettableBeanProperty property = parts.findProperty(declared.getFullName());
      if (property != null && isRequired(property)) {
        parts.addOrReplaceProperty(new Primitive(property, declared), true);
      }
    }
    return parts;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
    if (usual instanceof BeanDeserializerBase reader) {
      for (var properties = reader.properties(); properties.hasNext(); ) {
        if (properties.next() instanceof Primitive) {
          return new OneObject(usual);
        }
      }
    }
    return usual;
  }

  /** {@code required = false} is no sign, as it cannot be told from that annotation's default. */
  private static boolean isRequired(SettableBeanProperty property) {
    JsonProperty mark = property.getAnnotation(JsonProperty.class);
    return property.getType().isPrimitive()
        && !property.isCreatorProperty()
        && (mark == null || mark.isRequired() != OptBoolean.FALSE);
  }

  private static final class OneObject extends DelegatingDeserializer {
    OneObject(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new OneObject(usual);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      // A scalar is the argument of a constructor, or the id of an object that is read elsewhere.
      if (in.currentToken().isScalarValue()
          || !(getDelegatee() instanceof BeanDeserializerBase reader)) {
        return super.deserialize(in, context);
      }
      Object enclosing = context.getAttribute(Given.class);
      var given = new Given(new HashSet<>());
      context.setAttribute(Given.class, given);
      Object value = super.deserialize(in, context);
      context.setAttribute(Given.class, enclosing);
      for (var properties = reader.properties(); properties.hasNext(); ) {
        if (properties.next() instanceof Primitive primitive
            && !given.properties.contains(primitive.declared)
            && !primitive.hasDefault(value, reader.getValueInstantiator(), context)) {
          throw MismatchedInputException.from(in, primitive.getType(), "a missing primitive")
              .prependPath(handledType(), primitive.getName());
        }
      }
      return value;
    }
  }

  private static final class Primitive extends SettableBeanProperty.Delegating {
    private final BeanPropertyDefinition declared;

    Primitive(SettableBeanProperty usual, BeanPropertyDefinition declared) {
      super(usual);
      this.declared = declared;
    }

    @Override
    protected SettableBeanProperty withDelegate(SettableBeanProperty usual) {
      return new Primitive(usual, declared);
    }

    @Override
    public void deserializeAndSet(JsonParser in, DeserializationContext context, Object target) {
      note(context);
      super.deserializeAndSet(in, context, target);
    }

    @Override
    public Object deserializeSetAndReturn(
        JsonParser in, DeserializationContext context, Object target) {
      note(context);
      return super.deserializeSetAndReturn(in, context, target);
    }

    @Override
    public void set(DeserializationContext context, Object target, Object value) {
      note(context);
      super.set(context, target, value);
    }

    @Override
    public Object setAndReturn(DeserializationContext context, Object target, Object value) {
      note(context);
      return super.setAndReturn(context, target, value);
    }

    private void note(DeserializationContext context) {
      if (context.getAttribute(Given.class) instanceof Given given) {
        given.properties.add(declared);
      }
    }

    /** If the setter is a builder's, then so is the default. */
    boolean hasDefault(Object value, ValueInstantiator maker, DeserializationContext context) {
      boolean isBuilt = !getDeclaringClass().isInstance(value);
      if (isBuilt && !maker.canCreateUsingDefault()) {
        return false;
      }
      Object held = valueIn(isBuilt ? maker.createUsingDefault(context) : value, context);
      return held != null && !held.equals(ClassUtil.defaultValue(getType().getRawClass()));
    }

    /** Returns null if neither a field of that name nor a getter shows it. */
    private @Nullable Object valueIn(Object holder, DeserializationContext context) {
      try {
        for (Class<?> type = getDeclaringClass(); type != null; type = type.getSuperclass()) {
          for (Field field : type.getDeclaredFields()) {
            if (field.getName().equals(declared.getInternalName())
                && field.getType() == getType().getRawClass()
                && field.trySetAccessible()) {
              return field.get(holder);
            }
          }
        }
        return declared.hasGetter() && declared.getGetter().getAnnotated().trySetAccessible()
            ? declared.getGetter().getAnnotated().invoke(holder)
            : null;
      } catch (ReflectiveOperationException e) {
        throw DatabindException.from(context, "a default could not be read", e);
      }
    }
  }
}
