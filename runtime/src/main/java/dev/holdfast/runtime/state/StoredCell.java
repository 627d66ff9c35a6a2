package dev.holdfast.runtime.state;

import dev.holdfast.api.Cell;
import dev.holdfast.runtime.codec.Codec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cell. It keeps its decoded value, which is safe since a rolled-back instance is discarded. */
public final class StoredCell<V> implements Cell<V> {
  private final ObjectState state;
  private final Key key;
  private final Codec<V> codec;
  private boolean known;
  private @Nullable V value;

  /** Makes the cell that is stored at {@code key}. */
  public StoredCell(ObjectState state, Key key, Class<V> type) {
    this.state = state;
    this.key = key;
    codec = Codec.of(type);
  }

  @Override
  public Optional<V> get() {
    state.requireTurn();
    if (!known) {
      byte[] stored = state.get(key);
      remember(stored == null ? null : codec.decode(stored));
    }
    return Optional.ofNullable(value);
  }

  @Override
  public void set(V value) {
    state.write(key, codec.encode(value));
    remember(value);
  }

  @Override
  public void clear() {
    state.write(key, null);
    remember(null);
  }

  private void remember(@Nullable V current) {
    value = current;
    known = true;
  }
}
