package dev.holdfast.host.thread;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What Linux tells of this process's threads, by their ids. Any of them may have just ended. */
public final class Threads {
  private static final Path ALL = Path.of("/proc/self/task");

  /** For how long a thread has run since it began, and for how long it was ready to and did not. */
  public record Times(long ranNanos, long waitedNanos) {}

  private Threads() {}

  public static Optional<Times> timesOf(int id) {
    return read(id, "schedstat")
        .map(text -> text.split(" ", -1))
        .map(fields -> new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
  }

  static List<Integer> ids() {
    try (var threads = Files.list(ALL)) {
      return threads.map(Threads::idOf).toList();
    } catch (IOException | UncheckedIOException notLinux) {
      return List.of();
    }
  }

  static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  static String nameOf(int id) {
    return read(id, "comm").orElse("").strip();
  }

  private static Optional<String> read(int id, String file) {
    try {
      return Optional.of(Files.readString(ALL.resolve(id + "/" + file)))
          .filter(it -> !it.isEmpty());
    } catch (IOException ended) {
      return Optional.empty();
    }
  }
}
