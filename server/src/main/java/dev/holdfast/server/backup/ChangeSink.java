package dev.holdfast.server.backup;

import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.node.inspect.Change;
import java.io.IOException;
import java.util.Optional;

/** Where a change stream goes. What it is given counts only once it has been committed. */
public interface ChangeSink {
  /**
   * Where a sink stands.
   *
   * @param cursor as text
   * @param flaw if it is not empty, why the sink may not have the state of that cursor
   */
  record Saved(String cursor, String flaw) {}

  /** Returns what the last commit saved, and drops all that it has been given since. */
  Optional<Saved> resume() throws IOException, InterruptedException;

  /**
   * All changes so far are void, and the whole state of a cursor follows.
   *
   * @param why is empty if there was no cursor
   */
  void restart(String why, Cursor state) throws IOException;

  /**
   * It throws {@link UncheckedIOException} if it fails.
   *
   * @param millis when the change was saved, or 0 for the state that a stream begins with
   */
  void accept(Change change, long millis);

  /** Saves the changes so far, with the cursor from which to go on. */
  void commit(Cursor cursor) throws IOException, InterruptedException;
}
