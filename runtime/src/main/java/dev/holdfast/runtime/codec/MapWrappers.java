package dev.holdfast.runtime.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks inside wrappers such as {@link Collections#unmodifiableMap}. Their fields are closed to
 * reflection, but their serial form is public, and begins with what they wrap.
 */
final class MapWrappers {
  private static final Set<Class<?>> WRAPPERS = wrappers();

  private MapWrappers() {}

  /**
   * Returns the map inside any wrappers, or its serial proxy if it has one, as {@code Map.of}'s.
   */
  static Object innermost(Map<?, ?> map) {
    if (!WRAPPERS.contains(map.getClass())) {
      return map;
    }
    try (var peek = new Peek()) {
      peek.writeObject(map);
      return Objects.requireNonNull(peek.wrapped);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot look inside a " + map.getClass().getName(), e);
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

  /** Follows only wrappers, so no entry is ever serialized. */
  private static final class Peek extends ObjectOutputStream {
    @Nullable Object wrapped;

    Peek() throws IOException {
      super(OutputStream.nullOutputStream());
      enableReplaceObject(true);
    }

    @Override
    protected @Nullable Object replaceObject(Object part) {
      if (wrapped == null && WRAPPERS.contains(part.getClass())) {
        return part;
      }
      wrapped = wrapped == null ? part : wrapped;
      return null;
    }
  }
}
