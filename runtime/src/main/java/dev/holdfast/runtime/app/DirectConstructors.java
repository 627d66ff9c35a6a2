package dev.holdfast.runtime.app;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleValueInstantiators;

/**
 * Has Jackson call a record's constructor by plain reflection. Left alone, it adapts a method
 * handle anew for every value, which was a fifth of the cost of reading one.
 */
final class DirectConstructors extends SimpleValueInstantiators {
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
      try {
        return constructor.newInstance(values.getParameters(context, properties));
      } catch (ReflectiveOperationException e) {
        throw context.instantiationException(
            getValueClass(), e instanceof InvocationTargetException ? e.getCause() : e);
      }
    }
  }
}
