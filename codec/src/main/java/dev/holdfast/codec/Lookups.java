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
  private static final int MARKS_FORMAT = 7;
  private static final int CASE_MARK_FORMAT = 11;

  private static final ScopedValue<Lookups> PRESENT = ScopedValue.newInstance();
  private static final List<Comparator<?>> NATURAL =
      List.of(Comparator.<String>naturalOrder(), Comparator.<String>reverseOrder());
  private static final List<Comparator<?>> IGNORING_CASE =
      List.of(String.CASE_INSENSITIVE_ORDER, String.CASE_INSENSITIVE_ORDER.reversed());

  private static final ClassCache<Boolean> HAS_OWN_LOOKUP = new ClassCache<>(Lookups::hasOwnLookup);

  /** Those of a value whose type has no map. */
  static final Lookups NONE = new Lookups(0);

  private final int format;

  /** By the class whose code finds the keys. */
  private final Map<Class<?>, Integer> counts = new LinkedHashMap<>();

  private Lookups(int format) {
    this.format = format;
  }

  static void initialize() {
    var map = Collections.unmodifiableMap(new TreeMap<>(Map.of("", "")).descendingMap());
    var _ = metBy(() -> note(map, Scalar.DECIMAL), CASE_MARK_FORMAT);
  }

  /** Runs {@code write}, which marks loose maps only if the cluster's format has such marks. */
  static Lookups metBy(Runnable write, int format) {
    var met = new Lookups(format);
    ScopedValue.where(PRESENT, met).run(write);
    return met;
  }

  /** Notes a map that is being written, and returns its mark if it is to be a {@link LooseMap}. */
  static LooseMap.@Nullable Mark note(Map<?, ?> map, ValueType keys) {
    if (!PRESENT.isBound()) {
      return null;
    }
    Lookups met = PRESENT.get();
    Object inner = MapWrappers.innermost(map);
    Class<?> code = codeOf(inner, keys);
    if (code == null || (code == LooseMap.class && (met.format < MARKS_FORMAT || map.isEmpty()))) {
      return null;
    }
    met.counts.merge(code, 1, Integer::sum);
    if (code != LooseMap.class) {
      return null;
    } else if (keys != Scalar.STRING || met.format < CASE_MARK_FORMAT) {
      return LooseMap.Mark.LOOSE;
    }
    return inner instanceof LooseMap read ? read.mark() : LooseMap.Mark.CASE_INSENSITIVE;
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
    Map<Class<?>, Integer> kept = metBy(write, format).counts;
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
