package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.admission.Admission;

/**
 * Counts an activation's outputs that have passed its gate, but not yet left the node, as if they
 * were still at the gate. For the loop only.
 */
public final class HeldOutputs {
  private final Admission admission;
  private long bytes;
  private boolean isClosed;

  HeldOutputs(Admission admission) {
    this.admission = admission;
  }

  /** Takes bytes, or gives them back if the change is negative. */
  public void add(long change) {
    if (!isClosed) {
      bytes += change;
      admission.addResultBytes(change);
    }
  }

  /** Returns whether the object has no room for another turn's outputs. */
  public boolean stopsTurns() {
    return isClosed || admission.whyNoRoomForResults() != null;
  }

  boolean isEmpty() {
    return bytes == 0;
  }

  /** The activation has ended, and has given back all that it held. */
  void close() {
    isClosed = true;
  }
}
