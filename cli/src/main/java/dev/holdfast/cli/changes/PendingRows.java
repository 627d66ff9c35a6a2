package dev.holdfast.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.cli.operate.Spool;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the next transaction. They wait in a file until all are known, so that no
 * transaction is open while the backup is read, and so that one can be tried again.
 */
final class PendingRows implements AutoCloseable {
  /** Only a row's last change in a batch counts, so a reader that is behind does less for each. */
  private static final int BATCH_BYTES = 48 << 20;

  private static final int BYTES_PER_ROW = 160;

  /** The driver copies a statement several times. Only one with a single row has more. */
  private static final int STATEMENT_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final byte[] BETWEEN = ",\n".getBytes(UTF_8);

  private final Spool spool = new Spool();
  private final Set<String> deleted = new LinkedHashSet<>();
  private final Map<String, Map<String, Row>> batch = new LinkedHashMap<>();
  private long bytes;
  private long statements;

  /** What a statement does. Its rows are JSON arrays of id, name, key, time and value. */
  enum Action {
    DELETE_OBJECTS,
    REMOVE_CELLS,
    REMOVE_ENTRIES,
    PUT_CELLS,
    PUT_ENTRIES
  }

  interface Statements {
    /** {@code rows} is a JSON array, which has a line break only after each comma between rows. */
    void run(Action action, byte[] rows) throws SQLException, IOException;
  }

  private record Row(Action action, byte[] json) {}

  PendingRows() throws IOException {}

  void add(Change change, long millis) throws IOException {
    switch (change) {
      case Change.Put(StoredValue(var object, String name, Object key, Object value)) -> {
        Action action = key == null ? Action.PUT_CELLS : Action.PUT_ENTRIES;
        set(action, object, name, key, millis, PostgresForms.ofValue(value));
      }
      case Change.Removal(ObjectAddress object, String name, Object key) ->
          set(
              key == null ? Action.REMOVE_CELLS : Action.REMOVE_ENTRIES,
              object,
              name,
              key,
              0,
              null);
      case Change.Deletion(ObjectAddress object) -> {
        batch.remove(object.id());
        deleted.add(object.id());
        bytes += BYTES_PER_ROW + object.id().length();
      }
    }
    if (bytes >= BATCH_BYTES) {
      endBatch();
    }
  }

  /** Moves what is in memory to the file. */
  void endBatch() throws IOException {
    write(Action.DELETE_OBJECTS, deleted.stream().map(id -> jsonOf(id)).toList());
    var byAction = new EnumMap<Action, List<byte[]>>(Action.class);
    for (Map<String, Row> rows : batch.values()) {
      for (Row row : rows.values()) {
        byAction.computeIfAbsent(row.action, _ -> new ArrayList<>()).add(row.json);
      }
    }
    for (var rows : byAction.entrySet()) {
      write(rows.getKey(), rows.getValue());
    }
    deleted.clear();
    batch.clear();
    bytes = 0;
  }

  /** Gives the statements of the batches that have ended, in order. */
  void replay(Statements target) throws SQLException, IOException {
    var in = new DataInputStream(spool.read());
    for (long left = statements; left > 0; left--) {
      Action action = Action.values()[in.readByte()];
      var rows = new byte[in.readInt()];
      in.readFully(rows);
      target.run(action, rows);
    }
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  private void set(
      Action action,
      ObjectAddress object,
      String name,
      @Nullable Object key,
      long millis,
      @Nullable Object value) {
    String form = key == null ? "" : PostgresForms.ofKey(key);
    var row = new Row(action, jsonOf(object.id(), name, form, millis, value));
    Map<String, Row> rows = batch.get(object.id());
    if (rows == null) {
      rows = new LinkedHashMap<>(2);
      batch.put(object.id(), rows);
      bytes += BYTES_PER_ROW + object.id().length();
    }
    String place = key == null ? name : name + "/" + form; // No name has a slash.
    Row before = rows.put(place, row);
    bytes +=
        row.json.length
            + (before == null ? BYTES_PER_ROW + 2L * place.length() : -before.json.length);
  }

  private static byte[] jsonOf(@Nullable Object... columns) {
    return Json.write(Arrays.asList(columns));
  }

  private void write(Action action, List<byte[]> rows) throws IOException {
    var out = new DataOutputStream(new BufferedOutputStream(spool.appender(), BUFFER_BYTES));
    for (int from = 0, to = 0; from < rows.size(); from = to) {
      int length = 0;
      do {
        length += rows.get(to++).length + BETWEEN.length;
      } while (to < rows.size() && length + rows.get(to).length <= STATEMENT_BYTES);
      out.writeByte(action.ordinal());
      out.writeInt(length); // The brackets are as long as what the first row lacks before it.
      out.write('[');
      for (int row = from; row < to; row++) {
        out.write(BETWEEN, 0, row == from ? 0 : BETWEEN.length);
        out.write(rows.get(row));
      }
      out.write(']');
      statements++;
    }
    out.flush();
  }
}
