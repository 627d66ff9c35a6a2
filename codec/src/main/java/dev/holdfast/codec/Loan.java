package dev.holdfast.codec;

import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows a value to code that must not change it, and costs only as much as that code looks at.
 *
 * <p>Lists and maps refuse changes. Java cannot protect an array, so the borrower gets a copy of
 * each one that it reaches. A record that holds any of these is made again around them.
 */
final class Loan {
  /** So that an array is copied once, and is the same array each time that it is reached. */
  private @Nullable IdentityHashMap<Object, Object> copies;

  Object of(ValueType type, Object value) {
    return switch (type) {
      case RecordType record -> ofRecord(record, value);
      case OptionalOf optional ->
          ((Optional<?>) value).map(content -> of(optional.element(), content));
      case ListOf list -> new LentList(list.element(), (List<?>) value);
      case MapOf map -> new LentMap(map, (Map<?, ?>) value);
      default ->
          switch (value) {
            case byte[] bytes -> copyOf(value, bytes::clone);
            case int[] ints -> copyOf(value, ints::clone);
            case long[] longs -> copyOf(value, longs::clone);
            default -> value;
          };
    };
  }

  @SuppressWarnings("ReferenceEquality") // What needs no protection is lent as itself.
  private Object ofRecord(RecordType type, Object record) {
    @Nullable Object[] components = new Object[type.components().size()];
    boolean isSafe = true;
    for (int i = 0; i < components.length; i++) {
      Object held = type.javaClass().field(record, i);
      components[i] = held == null ? null : of(type.components().get(i).type(), held);
      isSafe &= components[i] == held;
    }
    return isSafe ? record : type.construct(components);
  }

  private Object copyOf(Object array, Supplier<Object> copier) {
    if (copies == null) {
      copies = new IdentityHashMap<>(2);
    }
    return copies.computeIfAbsent(array, _ -> copier.get());
  }

  private final class LentList extends AbstractList<Object> implements RandomAccess {
    private final ValueType element;
    private final List<?> list;

    LentList(ValueType element, List<?> list) {
      this.element = element;
      this.list = list instanceof RandomAccess ? list : List.copyOf(list);
    }

    @Override
    public Object get(int index) {
      return of(element, list.get(index));
    }

    @Override
    public int size() {
      return list.size();
    }
  }

  private final class LentMap extends AbstractMap<Object, Object> {
    private final MapOf type;
    private final Map<?, ?> map;
    private boolean hasLentKeys;

    LentMap(MapOf type, Map<?, ?> map) {
      this.type = type;
      this.map = map;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
      return get(key) != null;
    }

    /** A key that holds a copied array equals none of the real map's, so it is searched for. */
    @Override
    public @Nullable Object get(@Nullable Object key) {
      Object value = map.get(key);
      return value != null ? of(type.value(), value) : hasLentKeys ? super.get(key) : null;
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public Iterator<Entry<Object, Object>> iterator() {
          return map.entrySet().stream().map(LentMap.this::lend).iterator();
        }

        @Override
        public int size() {
          return map.size();
        }
      };
    }

    @SuppressWarnings("ReferenceEquality") // As in ofRecord.
    private Entry<Object, Object> lend(Entry<?, ?> entry) {
      Object key = of(type.key(), entry.getKey());
      hasLentKeys |= key != entry.getKey();
      return Map.entry(key, of(type.value(), entry.getValue()));
    }
  }
}
