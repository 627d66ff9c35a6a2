package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.cluster.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a bad disk does to the files of a stopped node. */
public enum Damage {
  FLIPPED_BITS_IN_LOG("wal", false),
  FLIPPED_BITS_IN_STORE("store", false),
  CUT_FILE_IN_LOG("wal", true),
  CUT_FILE_IN_STORE("store", true);

  private static final int RECENT_FILES = 3;

  private final String folder;
  private final boolean cuts;

  Damage(String folder, boolean cuts) {
    this.folder = folder;
    this.cuts = cuts;
  }

  /** Damages some of the files written last, which are those that hold what matters now. */
  public void inflict(Path data, RandomGenerator random) {
    List<Path> recent =
        Folders.tree(data.resolve(folder)).stream()
            .filter(path -> path.toFile().isFile() && path.toFile().length() > 0)
            .filter(path -> !path.getFileName().toString().startsWith("LOG"))
            .sorted(
                Comparator.comparingLong((Path path) -> path.toFile().lastModified()).reversed())
            .limit(RECENT_FILES)
            .toList();
    if (recent.isEmpty()) {
      throw new IllegalStateException("there is nothing to damage in " + data.resolve(folder));
    }
    int certain = random.nextInt(recent.size());
    for (int i = 0; i < recent.size(); i++) {
      if (i == certain || random.nextBoolean()) {
        damage(recent.get(i), random);
      }
    }
  }

  private void damage(Path path, RandomGenerator random) {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = writtenOffset(file, random);
      if (cuts) {
        file.setLength(offset);
      } else {
        int flipped = byteAt(file, offset) ^ (1 << random.nextInt(8));
        file.seek(offset);
        file.write(flipped);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Looks for a byte that is not zero, since much of a prewritten file has never been used. */
  private static long writtenOffset(RandomAccessFile file, RandomGenerator random)
      throws IOException {
    long offset = random.nextLong(file.length());
    while (offset > 0 && byteAt(file, offset) == 0) {
      offset = random.nextLong(offset / 2, offset);
    }
    return offset;
  }

  private static int byteAt(RandomAccessFile file, long offset) throws IOException {
    file.seek(offset);
    return file.read();
  }
}
