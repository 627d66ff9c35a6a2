package dev.holdfast.codec;

import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
  private static final List<Comparator<String>> WAYS_TO_IGNORE_CASE =
      List.of(
          String.CASE_INSENSITIVE_ORDER,
          Comparator.comparing(text -> text.toLowerCase(Locale.ROOT)),
          Comparator.comparing(text -> text.toUpperCase(Locale.ROOT)));

  /** What is stored before such a map, where a length would be. No map is so long. */
  enum Mark {
    /** For text it does not say how case was ignored, since 0.1.0 gave it to any comparator. */
    LOOSE(1L << 31),
    CASE_INSENSITIVE((1L << 31) + 1);

    final long head;

    Mark(long head) {
      this.head = head;
    }

    static @Nullable Mark of(long head) {
      return head == LOOSE.head ? LOOSE : head == CASE_INSENSITIVE.head ? CASE_INSENSITIVE : null;
    }
  }

  private final Map<Object, Object> entries;
  private final Mark mark;

  /** Made at the first miss, so that merely reading a value runs no author's {@code compareTo}. */
  private volatile @Nullable List<Map<Object, Object>> indexes;

  LooseMap(Map<Object, Object> entries, Mark mark) {
    this.entries = Collections.unmodifiableMap(entries);
    this.mark = mark;
  }

  Mark mark() {
    return mark;
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return entries.entrySet();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  /** Refuses to guess, if the answer depends on a comparator that was not stored. */
  @Override
  public @Nullable Object get(@Nullable Object key) {
    Object value = entries.get(key);
    if (value != null
        || !(key instanceof Comparable)
        || entries.isEmpty()
        || !entries.keySet().iterator().next().getClass().isInstance(key)) {
      return value;
    }
    List<Map<Object, Object>> sorted = indexes;
    if (sorted == null) {
      sorted = key instanceof String ? indexesOfText() : List.of(new TreeMap<>(entries));
      indexes = sorted;
    }
    Object found = sorted.getFirst().get(key);
    for (Map<Object, Object> other : sorted.subList(1, sorted.size())) {
      if (!Objects.equals(found, other.get(key))) {
        throw new IllegalStateException(
            """
            this map was stored before format 11 with a comparator that ignores case, and such \
            comparators disagree about this key. Copy the map into one with your comparator in \
            its record's constructor\
            """);
      }
    }
    return found;
  }

  private List<Map<Object, Object>> indexesOfText() {
    var made = new ArrayList<Map<Object, Object>>();
    for (Comparator<String> way : WAYS_TO_IGNORE_CASE) {
      if (made.isEmpty() || mark == Mark.LOOSE) {
        var index = new TreeMap<Object, Object>((a, b) -> way.compare((String) a, (String) b));
        index.putAll(entries);
        made.add(index);
      }
    }
    return made;
  }
}
