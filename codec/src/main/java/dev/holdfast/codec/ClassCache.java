package dev.holdfast.codec;

import java.util.function.Function;

/** What has been derived from each class. Unlike a {@link ClassValue}, it can forget it all. */
final class ClassCache<T> {
  private final Function<Class<?>, T> derive;
  private volatile ClassValue<T> values;

  ClassCache(Function<Class<?>, T> derive) {
    this.derive = derive;
    values = empty();
  }

  T get(Class<?> type) {
    return values.get(type);
  }

  void clear() {
    values = empty();
  }

  private ClassValue<T> empty() {
    return new ClassValue<>() {
      @Override
      protected T computeValue(Class<?> type) {
        return derive.apply(type);
      }
    };
  }
}
