package dev.holdfast.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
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
  private final Field[] fields;

  private RecordClass(Class<?> type) {
    RecordComponent[] declared = type.getRecordComponents();
    fields = new Field[declared.length];
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
      for (int i = 0; i < fields.length; i++) {
        fields[i] = type.getDeclaredField(declared[i].getName());
      }
    } catch (NoSuchMethodException | NoSuchFieldException e) {
      throw new IllegalArgumentException(type.getName() + " is not a well-formed record", e);
    }
    constructor.setAccessible(true);
    accessors = Arrays.stream(declared).map(RecordComponent::getAccessor).toArray(Method[]::new);
    AccessibleObject.setAccessible(accessors, true);
    AccessibleObject.setAccessible(fields, true);
  }

  static RecordClass of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  String name() {
    return constructor.getDeclaringClass().getSimpleName();
  }

  String binaryName() {
    return constructor.getDeclaringClass().getName();
  }

  boolean hasOwnAccessors() {
    return !PlainRecords.hasPlainAccessors(constructor.getDeclaringClass());
  }

  Parameter parameter(int index) {
    return constructor.getParameters()[index];
  }

  @Nullable Object component(Object record, int index) {
    try {
      return accessors[index].invoke(record);
    } catch (ReflectiveOperationException e) {
      throw cannotRead(index, causeOf(e));
    }
  }

  /** Returns what a record really holds, of which its accessor may give a copy or a view. */
  @Nullable Object field(Object record, int index) {
    try {
      return fields[index].get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + fields[index], e);
    }
  }

  Object construct(@Nullable Object[] components) {
    try {
      return constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw cannotConstruct(causeOf(e));
    }
  }

  MethodHandle accessorHandle(int index) {
    try {
      return MethodHandles.lookup().unreflect(accessors[index]);
    } catch (IllegalAccessException e) {
      throw cannotRead(index, e);
    }
  }

  /** A null {@code Optional} cannot be stored, so there its accessor says what it means. */
  MethodHandle fieldHandle(int index) {
    try {
      MethodHandle field = MethodHandles.lookup().unreflectGetter(fields[index]);
      if (fields[index].getType() != Optional.class) {
        return field;
      }
      MethodHandle isNull =
          MethodHandles.lookup()
              .findStatic(
                  Objects.class, "isNull", MethodType.methodType(boolean.class, Object.class))
              .asType(MethodType.methodType(boolean.class, Optional.class));
      return MethodHandles.guardWithTest(
          MethodHandles.filterReturnValue(field, isNull), accessorHandle(index), field);
    } catch (ReflectiveOperationException e) {
      throw cannotRead(index, e);
    }
  }

  MethodHandle constructorHandle() {
    try {
      return MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity();
    } catch (IllegalAccessException e) {
      throw cannotConstruct(e);
    }
  }

  IllegalStateException cannotRead(int index, Throwable cause) {
    return new IllegalStateException("cannot read " + accessors[index], cause);
  }

  IllegalStateException cannotConstruct(Throwable cause) {
    return new IllegalStateException(
        "cannot make a " + constructor.getName() + " of a stored value", cause);
  }

  private static Throwable causeOf(ReflectiveOperationException e) {
    return e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
  }
}
