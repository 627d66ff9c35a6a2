package dev.holdfast.runtime.backup.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files by name, in a folder or an object store. Slashes divide a name into folders. A file appears
 * whole or not at all, and a write that fails may still take effect. Every method blocks, and any
 * thread may call it.
 */
public interface Bucket {
  /** How many names one {@link #list} gives at most. */
  int PAGE = 1000;

  /** Writes a file durably, in place of any of that name. */
  void put(String name, byte[] bytes) throws IOException;

  /** Writes a file unless there is one of that name. */
  void putIfAbsent(String name, byte[] bytes) throws IOException;

  /** Returns null if there is no such file, and fewer bytes than asked for if it ends first. */
  byte @Nullable [] get(String name, long offset, int length) throws IOException;

  /**
   * Returns, in order, the next whole names after {@code after} among all that lie below a folder.
   * A page that is not full is the last.
   */
  List<String> list(String folder, String after) throws IOException;

  /** Returns the last part of the name of each folder within a folder. The top one is "". */
  List<String> folders(String folder) throws IOException;

  /** Deletes up to a {@link #PAGE} of files, which need not exist. */
  void delete(List<String> names) throws IOException;

  /** Whether this may be a mount point without its mount, so that its emptiness proves nothing. */
  default boolean mayBeAStandIn() throws IOException {
    return false;
  }

  /** Lists, page by page, for as long as names come before {@code before}. */
  default List<String> listBetween(String folder, String after, String before) throws IOException {
    var names = new ArrayList<String>();
    while (true) {
      List<String> page = list(folder, names.isEmpty() ? after : names.getLast());
      List<String> wanted = page.stream().filter(name -> name.compareTo(before) < 0).toList();
      names.addAll(wanted);
      if (wanted.size() < PAGE) {
        return names;
      }
    }
  }

  /** Whether this is another folder than the one last adopted at this path, and has a log. */
  default boolean isAnotherInUse() throws IOException {
    return false;
  }

  /** Takes whatever folder is at its path now for the backup's. */
  default void adopt() throws IOException {}
}
