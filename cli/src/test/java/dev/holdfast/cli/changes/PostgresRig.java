package dev.holdfast.cli.changes;

import dev.holdfast.faults.cluster.Postgres;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A real server, and sinks of the type {@code box} that a test feeds by itself. */
@Timeout(300)
abstract class PostgresRig {
  static final ObjectAddress BOX = new ObjectAddress("box", "a");

  final List<String> notes = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> open = new ArrayList<>();
  Postgres database;

  @BeforeEach
  void startServer() throws IOException {
    Assumptions.assumeTrue(Postgres.isInstalled(), "see .ci/run");
    database = new Postgres();
    open.add(database);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable it : open.reversed()) {
      it.close();
    }
  }

  PostgresSink sink(String url) throws IOException {
    var sink = new PostgresSink(url, "box", true, notes::add);
    open.add(sink);
    return sink;
  }

  /** Returns a sink that has committed the moment 1, with the one entry {@code first}. */
  PostgresSink filled(String url) throws IOException, InterruptedException {
    PostgresSink sink = sink(url);
    var _ = sink.resume();
    sink.restart("", cursor(1));
    put(sink, "first", 1);
    sink.commit(cursor(1));
    return sink;
  }

  List<String> entries() throws SQLException {
    return database.query("select key || '=' || value from holdfast.box_maps order by key");
  }

  static void put(PostgresSink sink, Object key, Object value) {
    sink.accept(new Change.Put(new StoredValue(BOX, "items", key, value)), 1);
  }

  static Cursor cursor(long millis) {
    return new Cursor("cluster", 7, millis, List.of(new Cursor.Place(0, millis)));
  }
}
