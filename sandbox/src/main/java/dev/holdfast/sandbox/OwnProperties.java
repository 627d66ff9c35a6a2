package dev.holdfast.sandbox;

import java.io.Serial;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The table that a load gets in place of {@link System#getProperties}. Texts that it puts there go
 * to {@link SharedProperties}. Other objects stay here, and so end with the load.
 */
final class OwnProperties extends Properties {
  @Serial private static final long serialVersionUID = 1;

  private final transient ApplicationLoader load;

  OwnProperties(ApplicationLoader load) {
    this.load = load;
  }

  /** Takes in what has been set in other ways than through this table. */
  void refresh() {
    Set<String> keys = new HashSet<>(stringPropertyNames());
    keys.addAll(SharedProperties.keys());
    keys.forEach(this::refresh);
  }

  synchronized void refresh(String key) {
    String value = SharedProperties.get(() -> load, key);
    if (value != null) {
      super.put(key, value);
    } else if (get(key) instanceof String) {
      super.remove(key);
    }
  }

  @Override
  public synchronized @Nullable Object put(Object key, Object value) {
    return sharing(key, () -> super.put(key, value));
  }

  @Override
  public synchronized @Nullable Object putIfAbsent(Object key, Object value) {
    return sharing(key, () -> super.putIfAbsent(key, value));
  }

  @Override
  public synchronized @Nullable Object remove(Object key) {
    return sharing(key, () -> super.remove(key));
  }

  @Override
  public synchronized boolean remove(Object key, Object value) {
    return sharing(key, () -> super.remove(key, value));
  }

  @Override
  public synchronized @Nullable Object replace(Object key, Object value) {
    return sharing(key, () -> super.replace(key, value));
  }

  @Override
  public synchronized boolean replace(Object key, Object before, Object value) {
    return sharing(key, () -> super.replace(key, before, value));
  }

  @Override
  public synchronized @Nullable Object compute(Object key, BiFunction<Object, Object, ?> next) {
    return sharing(key, () -> super.compute(key, next));
  }

  @Override
  public synchronized @Nullable Object computeIfAbsent(Object key, Function<Object, ?> next) {
    return sharing(key, () -> super.computeIfAbsent(key, next));
  }

  @Override
  public synchronized @Nullable Object computeIfPresent(
      Object key, BiFunction<Object, Object, ?> next) {
    return sharing(key, () -> super.computeIfPresent(key, next));
  }

  @Override
  public synchronized @Nullable Object merge(
      Object key, Object value, BiFunction<Object, Object, ?> next) {
    return sharing(key, () -> super.merge(key, value, next));
  }

  @Override
  public synchronized void putAll(Map<?, ?> more) {
    more.forEach(this::put);
  }

  @Override
  public synchronized void replaceAll(BiFunction<Object, Object, ?> next) {
    Map.copyOf(this).forEach((key, value) -> put(key, next.apply(key, value)));
  }

  @Override
  public synchronized void clear() {
    Set.copyOf(keySet()).forEach(this::remove);
  }

  /** A copy is a plain table, whose changes go nowhere. */
  @Override
  public synchronized Properties clone() {
    var copy = new Properties();
    copy.putAll(this);
    return copy;
  }

  @Serial
  private Object writeReplace() {
    return clone();
  }

  private <T extends @Nullable Object> T sharing(Object key, Supplier<T> change) {
    Object before = get(key);
    T result = change.get();
    Object after = get(key);
    if (key instanceof String name && !name.isEmpty() && !Objects.equals(before, after)) {
      var _ = SharedProperties.put(load, name, after instanceof String text ? text : null);
    }
    return result;
  }
}
