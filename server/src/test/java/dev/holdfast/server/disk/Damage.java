package dev.holdfast.server.disk;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;

/** What disks and operators do to files. */
public final class Damage {
  private Damage() {}

  static byte[] noise(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  static void flip(Path file, long at, int bit) throws IOException {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(at);
      int was = open.read();
      open.seek(at);
      open.write(was ^ (1 << bit));
    }
  }

  static void overwrite(Path file, long at, byte[] bytes) throws IOException {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(at);
      open.write(bytes);
    }
  }

  static void cut(Path file, long length) throws IOException {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.setLength(length);
    }
  }

  /** Like {@code cp -r}: one file after another, skipping any that vanishes meanwhile. */
  public static void copy(Path from, Path to) throws IOException {
    try {
      if (Files.isDirectory(from)) {
        Files.createDirectories(to);
        for (Path child : Folders.list(from)) {
          copy(child, to.resolve(child.getFileName()));
        }
      } else {
        Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (NoSuchFileException vanished) {
      Folders.deleteTree(to);
    }
  }

  static List<Path> files(Path folder, String suffix) throws IOException {
    try (var all = Files.walk(folder)) {
      return all.filter(file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
          .sorted()
          .toList();
    }
  }

  /** The file in which {@code run} wrote {@code offset}. */
  static Path segment(Path data, long run, long offset) throws IOException {
    return Segment.list(data.resolve("wal")).stream()
        .filter(segment -> segment.header() != null)
        .filter(segment -> segment.header().log().run() == run)
        .filter(segment -> segment.header().index() == Segment.indexOf(offset))
        .findAny()
        .orElseThrow()
        .file();
  }

  static long positionInSegment(long offset) {
    return Segment.HEADER_BYTES + offset % Segment.BODY_BYTES;
  }

  static void flipLog(Path data, long run, long offset) throws IOException {
    flip(segment(data, run, offset), positionInSegment(offset), 0);
  }
}
