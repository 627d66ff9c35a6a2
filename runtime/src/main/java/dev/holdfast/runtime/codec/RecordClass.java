package dev.holdfast.runtime.codec;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Takes the instances of one record class apart, and puts them together. */
final class RecordClass {
  private static final ClassValue<RecordClass> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected RecordClass computeValue(Class<?> type) {
          return new RecordClass(type);
        }
      };

  private final Constructor<?> constructor;
  private final Method[] accessors;
  private final Sources sources = new Sources();

  private RecordClass(Class<?> type) {
    RecordComponent[] declared = type.getRecordComponents();
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    accessors = Arrays.stream(declared).map(RecordComponent::getAccessor).toArray(Method[]::new);
    AccessibleObject.setAccessible(accessors, true);
  }

  static RecordClass of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  Sources sources() {
    return sources;
  }

  Parameter parameter(int index) {
    return constructor.getParameters()[index];
  }

  @Nullable Object component(Object record, int index) {
    try {
      return accessors[index].invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + accessors[index], e);
    }
  }

  Object construct(@Nullable Object[] components) {
    try {
      return constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cannot make a " + constructor.getName() + " of a stored value", e);
    }
  }
}
