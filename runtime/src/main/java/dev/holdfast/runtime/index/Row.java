package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;

/** A row of a {@link PagedIndex}, while it is in memory. */
public abstract class Row {
  private static final int OVERHEAD_BYTES = 256;

  private final Key key;
  private final int weightBytes;
  private boolean gone;

  protected Row(Key key, byte[] value) {
    this.key = key;
    weightBytes = weigh(key, value);
  }

  /** Returns the row's key. */
  public final Key key() {
    return key;
  }

  /** Returns roughly how much memory the row takes. */
  public final int weightBytes() {
    return weightBytes;
  }

  /**
   * Returns whether the row has left memory, so that work on it should stop. If it is still on
   * disk, it will come back as a new {@code Row}.
   */
  public final boolean isGone() {
    return gone;
  }

  /** Called once the row is in memory. The turn that added it has passed its gate. */
  protected abstract void loaded();

  /** Returns whether the row is getting nowhere, and should make way for those behind it. */
  protected abstract boolean isStuck();

  /** Called when the row leaves memory because it is stuck, so that later rows come in first. */
  protected void setAside() {}

  /** Called when the row has left memory, for whatever reason. */
  protected void left() {}

  /** Returns whether it is too early to work on this row, and so on any behind it. */
  protected boolean isEarly() {
    return false;
  }

  final void leave() {
    gone = true;
    left();
  }

  static int weigh(Key key, byte[] value) {
    return OVERHEAD_BYTES + key.length() + value.length;
  }
}
