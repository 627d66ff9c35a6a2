package dev.holdfast.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks inside views, and wrappers such as {@link Collections#unmodifiableMap}. Their fields are
 * closed to reflection, but their serial form is public, and begins with what they wrap.
 */
final class MapWrappers {
  private static final Set<Class<?>> WRAPPERS = wrappers();

  /** Views of a sorted map's range. Their serial form has the bounds before the map. */
  private static final Set<Class<?>> RANGES =
      Set.of(
          new TreeMap<String, String>().headMap("").getClass(),
          new TreeMap<String, String>().descendingMap().getClass(),
          new ConcurrentSkipListMap<String, String>().headMap("").getClass());

  /** Has no serial form, but gives its map back when it is reversed again. */
  private static final Class<?> REVERSED =
      new LinkedHashMap<String, String>().reversed().getClass();

  private MapWrappers() {}

  /**
   * Returns the map inside any wrappers and views, or its serial proxy if it has one, as {@code
   * Map.of}'s.
   */
  static Object innermost(Object map) {
    Class<?> type = map.getClass();
    if (type == REVERSED) {
      return ((SequencedMap<?, ?>) map).reversed();
    }
    if (!WRAPPERS.contains(type) && !RANGES.contains(type)) {
      return map;
    }
    try (var peek = new Peek(map, RANGES.contains(type) ? Map.class : Object.class)) {
      peek.writeObject(map);
      return peek.wrapped == null ? map : innermost(peek.wrapped);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot look inside a " + type.getName(), e);
    }
  }

  private static Set<Class<?>> wrappers() {
    var map = new TreeMap<String, String>();
    return Stream.of(
            Collections.unmodifiableMap(map),
            Collections.unmodifiableSequencedMap(map),
            Collections.unmodifiableSortedMap(map),
            Collections.unmodifiableNavigableMap(map),
            Collections.synchronizedMap(map),
            Collections.synchronizedSortedMap(map),
            Collections.synchronizedNavigableMap(map),
            Collections.checkedMap(map, String.class, String.class),
            Collections.checkedSortedMap(map, String.class, String.class),
            Collections.checkedNavigableMap(map, String.class, String.class))
        .map(Object::getClass)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Opens only the outer map, so no entry is ever serialized. */
  private static final class Peek extends ObjectOutputStream {
    private final Object outer;
    private final Class<?> wanted;
    @Nullable Object wrapped;

    Peek(Object outer, Class<?> wanted) throws IOException {
      super(OutputStream.nullOutputStream());
      this.outer = outer;
      this.wanted = wanted;
      enableReplaceObject(true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A wrapper equals the map that it wraps.
    protected @Nullable Object replaceObject(Object part) {
      if (part == outer) {
        return part;
      }
      if (wrapped == null && wanted.isInstance(part)) {
        wrapped = part;
      }
      return null;
    }
  }
}
