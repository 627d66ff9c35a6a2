package dev.holdfast.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations, for disks that come back empty or old. */
public final class Folders {
  private Folders() {}

  /** Returns a folder and all that is in it, parents first, or nothing if it does not exist. */
  public static List<Path> tree(Path folder) {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void delete(Path folder) {
    delete(tree(folder));
  }

  public static void empty(Path folder) {
    delete(tree(folder).stream().skip(1).toList());
  }

  /** Makes {@code target} a copy of {@code source}, whatever it held before. */
  public static void copy(Path source, Path target) {
    delete(target);
    try {
      for (Path path : tree(source)) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void delete(List<Path> parentsFirst) {
    try {
      for (Path path : parentsFirst.reversed()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
