package dev.holdfast.runtime.state;

import dev.holdfast.api.Cell;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A cell. It keeps its decoded value, which is safe since a rolled-back instance is discarded. It
 * never keeps what the author could change, or the next owner would read something else.
 */
public final class StoredCell<V> implements Cell<V> {
  private final ObjectState state;
  private final Key key;
  private final Values<V> values;
  private boolean known;
  private @Nullable V value;

  /** Once this changes, the value is decoded again so that it is known as one that was read. */
  private boolean readAmongUnknown;

  /** Makes the cell that is stored at {@code key}. */
  public StoredCell(ObjectState state, SchemaTable schemas, String name, Key key, Class<V> type) {
    this.state = state;
    this.key = key;
    values = new Values<>(state, schemas, name, type);
  }

  @Override
  public Optional<V> get() {
    state.requireTurn();
    if (!known || (value != null && readAmongUnknown != values.mayMeetUnknown())) {
      byte[] stored = state.get(key);
      value = stored == null ? null : values.decode(stored);
      known = value == null || values.canShare(value);
      readAmongUnknown = value != null && values.mayMeetUnknown();
    }
    return Optional.ofNullable(value);
  }

  @Override
  public void set(V value) {
    values.put(key, value);
    wrote(value);
  }

  @Override
  public void replace(V value) {
    values.replace(key, value);
    wrote(value);
  }

  private void wrote(V value) {
    // A counter is set and read in most turns, and a number is sure to read back as itself.
    known = value instanceof Long;
    this.value = known ? value : null;
  }

  @Override
  public void clear() {
    state.write(key, null);
    value = null;
    known = true;
  }
}
