package dev.holdfast.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Parameter;
import java.util.Set;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleValueInstantiators;
import tools.jackson.databind.util.ClassUtil;

/**
 * Has Jackson call a record's constructor by plain reflection. Left alone, it adapts a method
 * handle anew for every value, which was a fifth of the cost of reading one. It also fills in the
 * primitives that a reader {@linkplain #allowMissing allows to be missing}.
 */
final class DirectConstructors extends SimpleValueInstantiators {
  private record MayBeMissing(Set<Parameter> parameters) {}

  /** Returns a reader that gives these parameters zero or false where the JSON has no value. */
  static ObjectReader allowMissing(Set<Parameter> parameters, ObjectReader reader) {
    return reader.withAttribute(MayBeMissing.class, new MayBeMissing(parameters));
  }

  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator usual) {
    return bean.getBeanClass().isRecord()
            && usual.getWithArgsCreator() instanceof AnnotatedConstructor creator
            && creator.getAnnotated().trySetAccessible()
        ? new Direct(usual, creator.getAnnotated())
        : usual;
  }

  private static final class Direct extends ValueInstantiator.Delegating {
    private final Constructor<?> constructor;

    Direct(ValueInstantiator usual, Constructor<?> constructor) {
      super(usual);
      this.constructor = constructor;
    }

    @Override
    public ValueInstantiator createContextual(
        DeserializationContext context, BeanDescription.Supplier bean) {
      return new Direct(delegate().createContextual(context, bean), constructor);
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context,
        SettableBeanProperty[] properties,
        PropertyValueBuffer values) {
      if (!values.isComplete()
          && context.getAttribute(MayBeMissing.class) instanceof MayBeMissing allowed) {
        for (SettableBeanProperty property : properties) {
          Parameter parameter = constructor.getParameters()[property.getCreatorIndex()];
          if (parameter.getType().isPrimitive()
              && allowed.parameters.contains(parameter)
              && !values.hasParameter(property)) {
            values.assignParameter(property, ClassUtil.defaultValue(parameter.getType()));
          }
        }
      }
      try {
        return constructor.newInstance(values.getParameters(context, properties));
      } catch (ReflectiveOperationException e) {
        throw context.instantiationException(
            getValueClass(), e instanceof InvocationTargetException ? e.getCause() : e);
      }
    }
  }
}
