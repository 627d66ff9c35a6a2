package dev.holdfast.faults.load.forums;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.history.Event;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps replacing the token in the nodes' file, and looks for tokens where none may be. */
public final class Tokens implements AutoCloseable {
  /** Every token has it. Nothing in it repeats, so a compressed table would still show it whole. */
  private static final String MARK = "Zq7Xv3Kj9Wm5";

  private static final Duration LIFE = Duration.ofSeconds(2);

  /** Longer than the second between a node's readings, so that every node notices. */
  private static final Duration ABSENCE = Duration.ofMillis(1100);

  private static final int TOKENS_PER_ABSENCE = 15;
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path folder;
  private final Consumer<Event> record;
  private final CompletableFuture<Void> rotation;
  private volatile boolean stopping;

  Tokens(Cluster cluster, Consumer<Event> record) {
    folder = cluster.folder();
    this.record = record;
    issue(0);
    rotation = CompletableFuture.runAsync(this::rotate, Thread::startVirtualThread);
  }

  /** Returns the token's file, which is outside the cluster's folder because that is searched. */
  public static Path fileBeside(Path clusterFolder) {
    return clusterFolder.toAbsolutePath().resolveSibling("token");
  }

  /** Leaves the last token in the file, and throws if one could not be written. */
  @Override
  public void close() {
    stopping = true;
    rotation.join();
  }

  /** Searches all that the cluster has written: its data, its logs and any backup. */
  void searchFiles() {
    searchTree(folder);
    searchTree(Cluster.logOf(folder));
  }

  void search(String place, String text) {
    if (text.contains(MARK)) {
      record.accept(new Event.Leak(Time.now(), place));
    }
  }

  private void rotate() {
    for (int number = 1; !stopping; number++) {
      Time.sleep(LIFE);
      issue(number);
    }
  }

  private void issue(int number) {
    Path file = fileBeside(folder);
    String token = MARK + "-" + number;
    try {
      if (number % TOKENS_PER_ABSENCE == 2) {
        Files.delete(file);
        Time.sleep(ABSENCE);
      }
      long start = Time.now();
      Files.move(
          Files.writeString(file.resolveSibling("token.new"), token + "\n"), file, ATOMIC_MOVE);
      record.accept(new Event.NewToken(start, Time.now(), token));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void searchTree(Path path) {
    try {
      if (Files.isDirectory(path)) {
        try (Stream<Path> children = Files.list(path)) {
          children.forEach(this::searchTree);
        }
      } else if (Files.isRegularFile(path)) {
        searchFile(path);
      }
    } catch (NoSuchFileException _) {
      // The nodes are still running, and one has just deleted it.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void searchFile(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      String tail = "";
      for (byte[] chunk = in.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = in.readNBytes(CHUNK_BYTES)) {
        String text = tail + new String(chunk, ISO_8859_1);
        search(file.toString(), text);
        tail = text.substring(Math.max(0, text.length() - MARK.length() + 1));
      }
    }
  }
}
