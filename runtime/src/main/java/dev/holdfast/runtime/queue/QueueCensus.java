package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.HashSet;
import java.util.Set;

/**
 * Sees that what an earlier owner left in an object's queues is counted exactly once. The shard is
 * served while its first pass over the wake rows is under way, so the pass and the object's first
 * activation race for that. Any thread may use it.
 */
final class QueueCensus {
  /** The wake rows ahead of the pass that activations have counted. */
  private final Set<Key> counted = new HashSet<>();

  private Key passedThrough = Layout.WAKE;

  /** Returns whether the pass must count this row, which is above all that it has had so far. */
  synchronized boolean claimForPass(Key row) {
    if (!passedThrough.isBelow(row)) {
      return false;
    }
    passedThrough = row;
    return !counted.remove(row);
  }

  /** Returns whether an activation must count the row that it has read, and not yet changed. */
  synchronized boolean claimForActivation(Key row) {
    return passedThrough.isBelow(row) && counted.add(row);
  }

  synchronized void onPassEnded() {
    passedThrough = Layout.WAKE.end();
    counted.clear();
  }
}
