package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one kind, such as one object's, that wait on disk although the {@link Window} has passed
 * them. So however many they are, the window has room for the rest. Only their range is kept, and
 * their user has them {@linkplain PagedIndex#readBack read back} at its own pace.
 */
public final class Overflow {
  private @Nullable Key from;
  private @Nullable Key last;
  private boolean beingRead;

  /** Returns whether no row waits here. */
  public boolean isEmpty() {
    return from == null;
  }

  /** Returns a key that none of the rows is below. It must not be empty. */
  public Key from() {
    return Objects.requireNonNull(from);
  }

  Key to() {
    return Objects.requireNonNull(last).successor();
  }

  void add(Key key) {
    from = from == null ? key : key.min(from);
    last = last == null || last.isBelow(key) ? key : last;
  }

  void dropBelow(Key key) {
    from = key;
    if (!key.isBelow(to())) {
      from = null;
      last = null;
    }
  }

  boolean isBeingRead() {
    return beingRead;
  }

  void setBeingRead(boolean beingRead) {
    this.beingRead = beingRead;
  }
}
