package dev.holdfast.sandbox;

import java.io.Serial;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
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

  private transient volatile @Nullable Properties given;

  OwnProperties(ApplicationLoader load) {
    this.load = load;
  }

  /** Returns the table that the load has given to {@link System#setProperties}, if any. */
  @Nullable Properties given() {
    return given;
  }

  /** Has that table stand for this one, and passes on what it has now. */
  void follow(@Nullable Properties table) {
    given = table instanceof OwnProperties ? null : table;
    if (table != null) {
      refresh();
      var next = new HashMap<>(table);
      table.stringPropertyNames().forEach(key -> next.put(key, table.getProperty(key)));
      keySet().retainAll(next.keySet());
      putAll(next);
    }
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

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    return new View(super.entrySet()).entrySet();
  }

  @Override
  public Set<Object> keySet() {
    return new View(super.entrySet()).keySet();
  }

  @Override
  public Collection<Object> values() {
    return new View(super.entrySet()).values();
  }

  /** What is changed through it is changed by the table's own methods. */
  private final class View extends AbstractMap<Object, Object> {
    private final Set<Map.Entry<Object, Object>> entries;

    View(Set<Map.Entry<Object, Object>> entries) {
      this.entries = entries;
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return entries.size();
        }

        @Override
        public Iterator<Map.Entry<Object, Object>> iterator() {
          return new Walk(entries.iterator());
        }
      };
    }
  }

  private final class Walk implements Iterator<Map.Entry<Object, Object>> {
    private final Iterator<Map.Entry<Object, Object>> entries;
    private @Nullable Object key;

    Walk(Iterator<Map.Entry<Object, Object>> entries) {
      this.entries = entries;
    }

    @Override
    public boolean hasNext() {
      return entries.hasNext();
    }

    @Override
    public Map.Entry<Object, Object> next() {
      Map.Entry<Object, Object> entry = entries.next();
      key = entry.getKey();
      return new AbstractMap.SimpleEntry<>(entry) {
        @Serial private static final long serialVersionUID = 1;

        @Override
        public Object setValue(Object value) {
          put(getKey(), value);
          return super.setValue(value);
        }
      };
    }

    @Override
    public void remove() {
      if (key == null) {
        throw new IllegalStateException();
      }
      OwnProperties.this.remove(key);
      key = null;
    }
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
