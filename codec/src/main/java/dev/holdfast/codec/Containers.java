package dev.holdfast.codec;

import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out decoded lists and maps. They refuse changes, unless they were decoded to be changed.
 */
final class Containers {
  private static final ScopedValue<Boolean> ARE_CHANGEABLE = ScopedValue.newInstance();

  private Containers() {}

  static void initialize() {
    var _ = changeable(() -> List.of(list(new ArrayList<>()), map(new HashMap<>(), null)));
  }

  static <T> T changeable(Supplier<T> decoding) {
    return ScopedValue.where(ARE_CHANGEABLE, true).call(decoding::get);
  }

  static List<Object> list(List<Object> own) {
    return ARE_CHANGEABLE.isBound() ? own : Collections.unmodifiableList(own);
  }

  static Map<Object, Object> map(Map<Object, Object> own, LooseMap.@Nullable Mark mark) {
    if (mark == null) {
      return ARE_CHANGEABLE.isBound() ? own : Collections.unmodifiableMap(own);
    }
    // Nobody knows which keys of a map from before format 11 count as the same text.
    boolean isUnsure =
        mark == LooseMap.Mark.LOOSE && own.keySet().stream().anyMatch(String.class::isInstance);
    return ARE_CHANGEABLE.isBound() && !isUnsure
        ? new ChangeableLooseMap(own, mark)
        : new LooseMap(own, mark);
  }

  static LooseMap.@Nullable Mark markOf(Object map) {
    return switch (map) {
      case LooseMap it -> it.mark();
      case ChangeableLooseMap it -> it.mark;
      default -> null;
    };
  }

  /** Finds the keys that a {@link LooseMap} finds. A new key goes last. */
  private static final class ChangeableLooseMap extends AbstractMap<Object, Object> {
    private final Map<Object, Object> entries;
    private final LooseMap.Mark mark;

    ChangeableLooseMap(Map<Object, Object> entries, LooseMap.Mark mark) {
      this.entries = entries;
      this.mark = mark;
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
      return entries.entrySet();
    }

    @Override
    public boolean containsKey(Object key) {
      return entries.containsKey(storedFor(key));
    }

    @Override
    public @Nullable Object get(Object key) {
      return entries.get(storedFor(key));
    }

    @Override
    public @Nullable Object put(Object key, Object value) {
      return entries.put(storedFor(key), value);
    }

    @Override
    public @Nullable Object remove(Object key) {
      return entries.remove(storedFor(key));
    }

    /** An index would not see what is removed through the map's views. */
    private Object storedFor(Object key) {
      return entries.containsKey(key)
          ? key
          : entries.keySet().stream().filter(it -> areAlike(it, key)).findFirst().orElse(key);
    }

    @SuppressWarnings("unchecked") // Only a map of comparable keys gets a mark.
    private static boolean areAlike(Object stored, Object key) {
      return stored.getClass().isInstance(key)
          && (stored instanceof String text
                  ? String.CASE_INSENSITIVE_ORDER.compare(text, (String) key)
                  : ((Comparable<Object>) stored).compareTo(key))
              == 0;
    }
  }
}
