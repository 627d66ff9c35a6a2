package dev.holdfast.runtime.outbox;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.Output;
import org.jspecify.annotations.Nullable;

/**
 * A call or a message, while it is in memory. The turn that writes its row emits it, so it enters
 * its {@link Outbox} as that turn passes the gate (G1).
 */
public abstract class Row implements Output {
  private static final int OVERHEAD_BYTES = 256;

  private final Outbox outbox;
  private final ObjectAddress object;
  private final Key key;
  private final int weightBytes;

  /** Null until the row is loaded, and again once it has left memory. */
  @Nullable Lane lane;

  boolean isBacklog;

  protected Row(Outbox outbox, ObjectAddress object, Key key, byte[] value) {
    this.outbox = outbox;
    this.object = object;
    this.key = key;
    weightBytes = weigh(key, value);
  }

  /** Returns the object that made the row. */
  public final ObjectAddress object() {
    return object;
  }

  /** Returns the row's key, as that object's turns see it. */
  public final Key key() {
    return key;
  }

  @Override
  public final void release() {
    outbox.add(this);
  }

  @Override
  public final int weightBytes() {
    return weightBytes;
  }

  /**
   * Returns whether the row has left memory, so that work on it should stop. If it is still in the
   * store, it will come back as a new {@code Row}.
   */
  public final boolean isGone() {
    return lane == null;
  }

  /** Returns whether the row is so old that new ones should mostly go before it. */
  public final boolean isBacklog() {
    return isBacklog;
  }

  /** Called when work on the row may begin. */
  protected abstract void loaded();

  /** Returns whether the row is getting nowhere, and may leave memory to make way for others. */
  protected abstract boolean isStuck(long nowNanos);

  /** Called when the row has left memory because it is stuck. */
  protected void setAside() {}

  /**
   * Returns the receiver, if an object's rows for one receiver must be loaded in order. All of them
   * that are in memory must then agree on {@link #isStuck}.
   */
  protected @Nullable ObjectAddress orderedBy() {
    return null;
  }

  static int weigh(Key key, byte[] value) {
    return OVERHEAD_BYTES + key.length() + value.length;
  }
}
