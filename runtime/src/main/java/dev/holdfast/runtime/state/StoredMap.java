package dev.holdfast.runtime.state;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** An ordered map: one stored key for each of its own, under a common prefix. */
public final class StoredMap<K, V> implements OrderedMap<K, V> {
  private static final int PAGE_ENTRIES = 1024;

  private final ObjectState state;
  private final Key prefix;
  private final Function<Decoder, K> keyReader;
  private final Codec<V> codec;

  /** Makes the map that is stored under {@code prefix}. */
  public StoredMap(ObjectState state, Key prefix, Class<K> keyType, Class<V> valueType) {
    this.state = state;
    this.prefix = prefix;
    keyReader = keyReader(keyType).andThen(keyType::cast);
    codec = Codec.of(valueType);
  }

  @Override
  public Optional<V> get(K key) {
    byte[] stored = state.get(storedKey(key));
    return stored == null ? Optional.empty() : Optional.of(codec.decode(stored));
  }

  @Override
  public void put(K key, V value) {
    state.write(storedKey(key), codec.encode(value));
  }

  @Override
  public void remove(K key) {
    state.write(storedKey(key), null);
  }

  @Override
  public List<Map.Entry<K, V>> first(int limit) {
    return from(prefix, limit);
  }

  @Override
  public List<Map.Entry<K, V>> after(K key, int limit) {
    return from(storedKey(key).successor(), limit);
  }

  @Override
  public Iterable<Map.Entry<K, V>> entries() {
    return () ->
        Stream.iterate(first(PAGE_ENTRIES), page -> !page.isEmpty(), this::pageAfter)
            .flatMap(List::stream)
            .iterator();
  }

  private List<Map.Entry<K, V>> pageAfter(List<Map.Entry<K, V>> page) {
    return page.size() < PAGE_ENTRIES ? List.of() : after(page.getLast().getKey(), PAGE_ENTRIES);
  }

  private List<Map.Entry<K, V>> from(Key start, int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("a limit cannot be negative: " + limit);
    }
    return state.scan(start, prefix.end(), limit).stream()
        .map(row ->
            Map.entry(keyReader.apply(row.getKey().after(prefix)), codec.decode(row.getValue())))
        .toList();
  }

  private Key storedKey(K key) {
    return key instanceof String text
        ? prefix.text(text)
        : prefix.number(((Number) key).longValue());
  }

  private static Function<Decoder, Object> keyReader(Class<?> type) {
    if (type == String.class) {
      return Key::readText;
    } else if (type == Long.class) {
      return Key::readNumber;
    } else if (type == Integer.class) {
      return in -> Math.toIntExact(Key.readNumber(in));
    }
    throw new IllegalArgumentException("keys are Integer, Long or String, not " + type.getName());
  }
}
