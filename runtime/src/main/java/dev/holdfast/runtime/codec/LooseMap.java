package dev.holdfast.runtime.codec;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a sorted map reads back as, if it found keys that are not equal: text in any case, or a
 * decimal or a record by its {@code compareTo}. It cannot be changed.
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

  /** A comparator is code, and a wrapper hides it, so the map is asked for each key's twin. */
  static boolean isLoose(Map<?, ?> map, ValueType keys) {
    if (map instanceof LooseMap) {
      return true;
    }
    if (keys instanceof RecordType) {
      return map instanceof SortedMap<?, ?> it && !it.isEmpty() && isNatural(it.comparator());
    }
    if (keys == Scalar.STRING || keys == Scalar.DECIMAL) {
      Object found = null;
      for (var entry : map.entrySet()) {
        Object twin = twinOf(entry.getKey());
        if (twin != null && !findsBy(twin, entry.getValue(), map)) {
          return false;
        }
        found = twin == null ? found : twin;
      }
      return found != null && map.keySet().stream().noneMatch(found::equals);
    }
    return false;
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

  private static boolean isNatural(@Nullable Comparator<?> order) {
    return order == null
        || order.equals(Comparator.naturalOrder())
        || order.equals(Comparator.reverseOrder());
  }

  /** Returns the text with each letter's case changed, or the same number at another scale. */
  private static @Nullable Object twinOf(@Nullable Object key) {
    if (key instanceof String text) {
      var twin = new StringBuilder();
      text.codePoints().map(LooseMap::inOtherCase).forEach(twin::appendCodePoint);
      return text.contentEquals(twin) ? null : twin.toString();
    }
    return key instanceof BigDecimal number && number.scale() < Integer.MAX_VALUE
        ? number.setScale(number.scale() + 1)
        : null;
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

  private static boolean findsBy(Object twin, Object value, Map<?, ?> map) {
    try {
      return map.containsKey(twin) && value.equals(map.get(twin));
    } catch (RuntimeException _) {
      return false; // Its comparator knows only the keys that its author uses.
    }
  }
}
