package dev.holdfast.runtime.codec;

import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map that an earlier release marked as finding keys that are not equal: text in any case, or a
 * decimal or a record by its {@code compareTo}. It cannot be changed, and keeps its mark.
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
              ? new TreeMap<>(Comparator.comparing(LooseMap::folded, Arrays::compare))
              : new TreeMap<>();
      index.putAll(entries);
      sorted = index;
    }
    return index.get(key);
  }

  /** Leaves alone a letter that is not its other case's own twin, such as the dotless i. */
  private static int inOtherCase(int letter) {
    int upper = Character.toUpperCase(letter);
    int lower = Character.toLowerCase(letter);
    if (Character.toLowerCase(upper) != lower || Character.toUpperCase(lower) != upper) {
      return letter;
    }
    return upper == letter ? lower : upper;
  }

  /** Only letters that every way of ignoring case takes for one are taken for one. */
  private static int[] folded(Object text) {
    return ((String) text).codePoints().map(it -> Math.min(it, inOtherCase(it))).toArray();
  }
}
