package dev.holdfast.codec;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a map reads back as, if it was sorted by {@link String#CASE_INSENSITIVE_ORDER}, or held
 * decimals or records in their natural order. It finds the same keys, and cannot be changed.
 *
 * <p>Its entries and their order are the stored ones, so a jar with another {@code compareTo} loses
 * none.
 */
final class LooseMap extends AbstractMap<Object, Object> {
  private final Map<Object, Object> entries;

  /** Made at the first miss, so that merely reading a value runs no author's {@code compareTo}. */
  private volatile @Nullable Map<Object, Object> sorted;

  LooseMap(Map<Object, Object> entries) {
    this.entries = Collections.unmodifiableMap(entries);
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return entries.entrySet();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    Object value = entries.get(key);
    if (value != null
        || !(key instanceof Comparable)
        || entries.isEmpty()
        || !entries.keySet().iterator().next().getClass().isInstance(key)) {
      return value;
    }
    Map<Object, Object> index = sorted;
    if (index == null) {
      index =
          key instanceof String
              ? new TreeMap<>((a, b) -> ((String) a).compareToIgnoreCase((String) b))
              : new TreeMap<>();
      index.putAll(entries);
      sorted = index;
    }
    return index.get(key);
  }
}
