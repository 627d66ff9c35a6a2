package dev.holdfast.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link History}, from any thread. It never drops an event while it is open. */
public final class Recorder implements AutoCloseable {
  private final History history;
  private final Map<String, OutputStream> seasons = new HashMap<>();
  private @Nullable IOException failure;
  private boolean closed;

  public Recorder(History history) {
    this.history = history;
    try {
      Files.createDirectories(history.folder());
      Files.createFile(history.faultsFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records what an outside party saw of a season's objects. */
  public void record(String season, Event event) {
    write(season, Lines.write(event).getBytes(UTF_8));
  }

  /** Records something that concerns the whole cluster. */
  public synchronized void note(Event event) {
    try {
      Files.writeString(history.faultsFile(), Lines.write(event), APPEND);
    } catch (IOException e) {
      failure = e;
    }
  }

  /** Finishes the files, and throws if any event could not be written. */
  @Override
  public synchronized void close() {
    closed = true;
    try {
      for (OutputStream file : seasons.values()) {
        file.close();
      }
      if (failure != null) {
        throw failure;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the record is incomplete", e);
    }
  }

  private synchronized void write(String season, byte[] line) {
    if (closed) {
      return;
    }
    try {
      OutputStream file = seasons.get(season);
      if (file == null) {
        file = open(history.folder().resolve(season + History.SUFFIX));
        seasons.put(season, file);
      }
      file.write(line);
    } catch (IOException e) {
      failure = e;
    }
  }

  private static OutputStream open(Path file) throws IOException {
    return new BufferedOutputStream(new QuickGzip(Files.newOutputStream(file)), 1 << 15);
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 1 << 15);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
