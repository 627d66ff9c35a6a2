package dev.holdfast.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the maps in a value that look keys up by anything but {@code equals}. That is code, which
 * is not stored, so it survives only if a record's constructor makes such a map again.
 */
final class Lookups {
  private static final ScopedValue<List<String>> MET = ScopedValue.newInstance();

  private Lookups() {}

  static void initialize() {
    var sorted = new TreeMap<String, String>(Comparator.reverseOrder());
    var _ = metBy(() -> note(sorted, Scalar.STRING));
  }

  /** Describes each such map that {@code write} writes. */
  static List<String> metBy(Runnable write) {
    var met = new ArrayList<String>();
    ScopedValue.where(MET, met).run(write);
    return met;
  }

  static void note(Map<?, ?> map, ValueType keys) {
    if (!MET.isBound() || map instanceof LooseMap) {
      return;
    }
    if (!Map.class.getModule().equals(map.getClass().getModule())) {
      MET.get().add("a map of the class " + map.getClass().getName());
      return;
    }
    // The JDK's wrappers hide their map, but hand out its spliterator.
    Spliterator<?> walk = map.keySet().spliterator();
    if (walk.getClass().getNestHost() == IdentityHashMap.class) {
      MET.get().add("an IdentityHashMap");
    } else if (walk.hasCharacteristics(Spliterator.SORTED)) {
      noteOrder(walk.getComparator(), keys);
    } else if (map instanceof SortedMap<?, ?> sorted) {
      noteOrder(sorted.comparator(), keys);
    } else if (SortedMap.class.isAssignableFrom(walk.getClass().getNestHost())) {
      MET.get().add("a wrapped view of a sorted map");
    }
  }

  static void requireKept(List<String> written, List<String> reread, String value) {
    for (String map : new TreeSet<>(written)) {
      if (Collections.frequency(reread, map) < Collections.frequency(written, map)) {
        throw new IllegalArgumentException(
            """
            this %s cannot be stored, as it holds %s, which would read back finding its keys only \
            by equals. Make that map in its record's constructor, or store a LinkedHashMap copy, \
            which keeps the order\
            """
                .formatted(value, map));
      }
    }
  }

  private static void noteOrder(@Nullable Comparator<?> order, ValueType keys) {
    if (order != null
        && !order.equals(Comparator.naturalOrder())
        && !order.equals(Comparator.reverseOrder())) {
      MET.get().add("a map sorted by " + order.getClass().getNestHost().getName() + "'s code");
    } else if (keys == Scalar.DECIMAL || keys instanceof RecordType) {
      MET.get().add("a sorted map of decimals or records");
    }
  }
}
