package dev.holdfast.coordinator.ensemble;

import java.lang.reflect.Field;

/** Reaches ZooKeeper's listeners and threads, for which it has no hook. */
final class Internals {
  private Internals() {}

  static Object read(Object owner, String fieldName) {
    try {
      Field field = owner.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this version of ZooKeeper has no " + fieldName, e);
    }
  }
}
