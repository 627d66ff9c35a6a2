package dev.holdfast.codec;

import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the maps in one value that find their keys by anything but {@code equals}. A {@link
 * LooseMap} can stand for a few. The rest survive only if a record's constructor makes them again.
 */
final class Lookups {
  private static final ScopedValue<Lookups> PRESENT = ScopedValue.newInstance();
  private static final List<Comparator<?>> NATURAL =
      List.of(Comparator.<String>naturalOrder(), Comparator.<String>reverseOrder());
  private static final List<Comparator<?>> IGNORING_CASE =
      List.of(String.CASE_INSENSITIVE_ORDER, String.CASE_INSENSITIVE_ORDER.reversed());

  private static final ClassCache<Boolean> HAS_OWN_LOOKUP = new ClassCache<>(Lookups::hasOwnLookup);

  /** Those of a value whose type has no map. */
  static final Lookups NONE = new Lookups(false);

  private final boolean marks;

  /** By the class whose code finds the keys. */
  private final Map<Class<?>, Integer> counts = new LinkedHashMap<>();

  private Lookups(boolean marks) {
    this.marks = marks;
  }

  static void initialize() {
    var map = Collections.unmodifiableMap(new TreeMap<>(Map.of("", "")).descendingMap());
    var _ = metBy(() -> note(map, Scalar.DECIMAL), true);
  }

  /** Runs {@code write}, which marks loose maps only if the cluster's format has such marks. */
  static Lookups metBy(Runnable write, boolean marks) {
    var met = new Lookups(marks);
    ScopedValue.where(PRESENT, met).run(write);
    return met;
  }

  /** Notes a map that is being written, and returns whether to mark it as a {@link LooseMap}. */
  static boolean note(Map<?, ?> map, ValueType keys) {
    if (!PRESENT.isBound()) {
      return false;
    }
    Lookups met = PRESENT.get();
    Class<?> code = codeOf(MapWrappers.innermost(map), keys);
    if (code == null || (code == LooseMap.class && (!met.marks || map.isEmpty()))) {
      return false;
    }
    met.counts.merge(code, 1, Integer::sum);
    return code == LooseMap.class;
  }

  /**
   * Runs {@code write}, which writes the value again as it has been read back.
   *
   * @throws IllegalArgumentException if one of its maps has lost its way to find keys
   */
  void requireKeptBy(Runnable write, String value) {
    if (counts.isEmpty()) {
      write.run();
      return;
    }
    Map<Class<?>, Integer> kept = metBy(write, marks).counts;
    counts.forEach((code, count) -> {
      if (kept.getOrDefault(code, 0) < count) {
        throw new IllegalArgumentException(
            """
            this %s cannot be stored, as it holds a map with a comparator or a lookup of its own \
            (from %s), which would be lost. Make that map in its record's constructor, or store a \
            LinkedHashMap copy, which keeps the order\
            """
                .formatted(value, code.getNestHost().getName()));
      }
    });
  }

  /** Returns null for a map that goes by {@code equals}. */
  private static @Nullable Class<?> codeOf(Object map, ValueType keys) {
    if (HAS_OWN_LOOKUP.get(map.getClass())) {
      return map.getClass();
    }
    if (!(map instanceof SortedMap<?, ?> sorted)) {
      return null;
    }
    Comparator<?> order = sorted.comparator();
    if (order == null || NATURAL.contains(order)) {
      return keys == Scalar.DECIMAL || keys instanceof RecordType ? LooseMap.class : null;
    }
    return IGNORING_CASE.contains(order) ? LooseMap.class : order.getClass();
  }

  private static boolean hasOwnLookup(Class<?> type) {
    if (!Map.class.isAssignableFrom(type)) {
      return !isTheJdks(type);
    }
    try {
      return IdentityHashMap.class.isAssignableFrom(type)
          || !isTheJdks(type.getMethod("get", Object.class).getDeclaringClass())
          || !isTheJdks(type.getMethod("containsKey", Object.class).getDeclaringClass())
          || !isTheJdks(
              type.getMethod("getOrDefault", Object.class, Object.class).getDeclaringClass());
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every map has these methods", e);
    }
  }

  private static boolean isTheJdks(Class<?> type) {
    return type.getModule().equals(Map.class.getModule());
  }
}
