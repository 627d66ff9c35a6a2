package dev.holdfast.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.cli.operate.ExportLine;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.server.backup.ChangeSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Prints a line for each change, and saves the cursor only once the lines before it are out. */
final class LineSink implements ChangeSink {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Marks the cursor of a state of which only a part may have been printed. */
  private static final String BEGUN = "begun ";

  private final PrintStream out;
  private final @Nullable Path cursorFile;
  private final String type;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private boolean hadCursor;

  private record Restart(String restart) {}

  private record NoObject(String id, boolean deleted) {}

  private record NoCell(String id, String cell, boolean deleted) {}

  private record NoEntry(String id, String map, Object key, boolean deleted) {}

  LineSink(PrintStream out, @Nullable Path cursorFile, String type) {
    this.out = out;
    this.cursorFile = cursorFile == null ? null : cursorFile.toAbsolutePath();
    this.type = type;
  }

  @Override
  public Optional<Saved> resume() throws IOException {
    if (cursorFile == null) {
      return Optional.empty();
    } else if (!Files.isDirectory(cursorFile.resolveSibling(""))) {
      throw new IllegalArgumentException("there is no folder for the cursor " + cursorFile);
    } else if (Files.notExists(cursorFile)) {
      return Optional.empty();
    }
    hadCursor = true;
    String text = new String(Files.readAllBytes(cursorFile), UTF_8);
    if (!text.startsWith(type + " ")) {
      throw new IllegalArgumentException(cursorFile + " is no cursor of the type " + type);
    }
    String cursor = text.substring(type.length() + 1);
    return Optional.of(
        cursor.startsWith(BEGUN)
            ? new Saved(cursor.substring(BEGUN.length()), "the last run ended within its state")
            : new Saved(cursor, ""));
  }

  @Override
  public void restart(String why, Cursor state) throws IOException {
    save(BEGUN + state.toText());
    if (hadCursor || !why.isEmpty()) {
      add(new Restart(why.isEmpty() ? "--afresh was given" : why));
    }
  }

  @Override
  public void accept(Change change, long millis) {
    switch (change) {
      case Change.Put(StoredValue value) -> ExportLine.write(value, lines);
      case Change.Deletion(ObjectAddress object) -> add(new NoObject(object.id(), true));
      case Change.Removal(ObjectAddress object, String name, Object key) ->
          add(
              key == null
                  ? new NoCell(object.id(), name, true)
                  : new NoEntry(object.id(), name, key, true));
    }
    if (lines.size() >= BUFFER_BYTES) {
      flush();
    }
  }

  @Override
  public void commit(Cursor cursor) throws IOException {
    flush();
    save(cursor.toText());
  }

  private void save(String cursor) throws IOException {
    if (cursorFile != null) {
      byte[] text = (type + " " + cursor + "\n").getBytes(UTF_8);
      Folders.publish(
          Objects.requireNonNull(cursorFile.getParent()),
          cursorFile.getFileName().toString(),
          ByteBuffer.wrap(text));
    }
  }

  private void add(Object line) {
    lines.writeBytes(Json.write(line));
    lines.write('\n');
  }

  private void flush() {
    out.writeBytes(lines.toByteArray());
    lines.reset();
    if (out.checkError()) {
      throw new UncheckedIOException(new IOException("cannot write to stdout"));
    }
  }
}
