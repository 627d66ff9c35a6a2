package dev.holdfast.host.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;

/** Run folders for tests. They lie in memory, since no mark on a disk is believed. */
public final class RunFolders {
  private static final Path ROOT = Boot.defaultRunFolder().resolve("test-" + UUID.randomUUID());

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(RunFolders::deleteAll));
  }

  private RunFolders() {}

  /** The same folder for the same {@code data}, for as long as this process lives. */
  public static Path of(Path data) {
    return ROOT.resolve(UUID.nameUUIDFromBytes(data.toString().getBytes(UTF_8)).toString());
  }

  private static void deleteAll() {
    try {
      Folders.deleteTree(ROOT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
