package dev.holdfast.server.backup;

import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.node.inspect.Change;
import java.io.IOException;
import java.util.Optional;

/** Where a change stream goes. What it is given counts only once it has been committed. */
public interface ChangeSink {
  /**
   * Returns the text of the cursor of the last commit, and drops all that it has been given since.
   */
  Optional<String> resume() throws IOException;

  /**
   * All changes so far are void, and the whole present state follows.
   *
   * @param why is empty if there was no cursor
   */
  void restart(String why) throws IOException;

  /**
   * It throws {@link UncheckedIOException} if it fails.
   *
   * @param millis when the change was saved, or 0 for the state that a stream begins with
   */
  void accept(Change change, long millis);

  /** Saves the changes so far, with the cursor from which to go on. */
  void commit(Cursor cursor) throws IOException;
}
