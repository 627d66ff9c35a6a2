package dev.holdfast.sandbox;

import dev.holdfast.host.folder.TemporaryFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The JVM gives a native library's file to one class loader only, so later loads get copies. */
final class NativeCopies {
  /** Beyond this many, it forgets the files that their libraries have unpacked and deleted. */
  private static final int TAKEN_MAX = 256;

  private static final Set<Path> TAKEN = ConcurrentHashMap.newKeySet();

  private final Holdings holdings;
  private final Map<Path, String> given = new HashMap<>();

  NativeCopies(Holdings holdings) {
    this.holdings = holdings;
  }

  /** Returns the file that this load is to open in the place of that one. */
  synchronized String of(String file) {
    var library = new File(file);
    if (!library.isAbsolute() || !library.isFile()) {
      return file; // The JVM says what is wrong with it.
    }
    try {
      Path real = library.toPath().toRealPath();
      if (TAKEN.size() > TAKEN_MAX) {
        TAKEN.removeIf(Files::notExists);
      }
      if (!given.containsKey(real)) {
        given.put(real, TAKEN.add(real) ? file : copyOf(real));
      }
      return given.getOrDefault(real, file);
    } catch (IOException e) {
      throw new UnsatisfiedLinkError("cannot copy " + file + " for this load: " + e);
    }
  }

  /** The same for a library on {@code java.library.path}, or null if it is not there. */
  @Nullable String named(String name) {
    for (String folder :
        System.getProperty("java.library.path", "").split(File.pathSeparator, -1)) {
      File library = new File(folder.isEmpty() ? "." : folder, System.mapLibraryName(name));
      if (library.isFile()) {
        return of(library.getAbsolutePath());
      }
    }
    return null;
  }

  private String copyOf(Path library) throws IOException {
    var folder = TemporaryFolder.inFirstOf(List.of(Path.of(System.getProperty("java.io.tmpdir"))));
    Path copy = folder.path().resolve(library.getFileName());
    holdings.add(folder, () -> delete(folder));
    return Files.copy(library, copy).toString();
  }

  private static void delete(TemporaryFolder folder) {
    try {
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
