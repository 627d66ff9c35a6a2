package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;

/**
 * Writes that only the log gets. They are encoded as their turn commits. So they must run none of
 * an application's code, add at least one change, and never fail.
 */
public interface LoggedRows {
  /** Adds the writes to a list that is under their object's label, and leaves it so. */
  void addTo(Changes section);
}
