package dev.holdfast.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One type's two tables, and a batch of changes to them, in which only a row's last one counts. */
final class PostgresRows {
  /** A reader that is behind catches up because a large batch has more changes for each row. */
  private static final int BATCH_BYTES = 64 << 20;

  private static final int BYTES_PER_ROW = 200;
  private static final int STATEMENT_ROWS = 5_000;

  /** In JSON: an escape, or half of a surrogate pair. */
  private static final Pattern UNSURE =
      Pattern.compile("(?i)\\\\ud[89ab]..\\\\ud[c-f]..|(\\\\u(?:0000|d[89a-f]..)|\\p{Cs})|\\\\.");

  private static final Pattern UNSTORABLE = Pattern.compile("[\\x00\\p{Cs}]");

  private final String type;
  private final Table cells;
  private final Table maps;
  private final Set<String> deleted = new LinkedHashSet<>();

  /**
   * By id, and then by the rest of the row's primary key. It has the value and the time, or for a
   * removal neither.
   */
  private final Map<String, Map<List<String>, List<String>>> batch = new LinkedHashMap<>();

  private boolean isRefilling;
  private long bytes;

  private record Table(String name, List<String> keys) {
    String keyList() {
      return String.join(", ", keys);
    }

    String unnested(int columns) {
      return "unnest(" + String.join(", ", Collections.nCopies(columns, "?::text[]")) + ")";
    }

    String creation() {
      return "create table if not exists %s (%s text, value jsonb not null, changed_at timestamptz, primary key (%s))"
          .formatted(name, String.join(" text, ", keys), keyList());
    }

    String upsert() {
      return """
      insert into %1$s (%2$s, value, changed_at)
      select %2$s, value::jsonb, to_timestamp(nullif(millis::bigint, 0) / 1000.0) from %3$s as t(%2$s, value, millis)
      on conflict (%2$s) do update set value = excluded.value, changed_at = excluded.changed_at
      """
          .formatted(name, keyList(), unnested(keys.size() + 2));
    }

    /** Empties it, but keeps the times for the rows that will come back unchanged. */
    String emptying() {
      return """
      create temporary table times%1$d on commit drop as select * from %2$s where changed_at is not null;
      delete from %2$s
      """
          .formatted(keys.size(), name);
    }

    String redating() {
      return "update %s t set changed_at = old.changed_at from times%d old where (t.%s, t.value) = (old.%s, old.value)"
          .formatted(name, keys.size(), String.join(", t.", keys), String.join(", old.", keys));
    }

    String removal() {
      return "delete from %s where (%s) in (select * from %s)"
          .formatted(name, keyList(), unnested(keys.size()));
    }
  }

  /** A type's name has no quotes. */
  PostgresRows(String type) {
    this.type = type;
    cells = new Table("holdfast.\"" + type + "_cells\"", List.of("id", "cell"));
    maps = new Table("holdfast.\"" + type + "_maps\"", List.of("id", "map", "key"));
  }

  /** Makes what is missing. Tables that were dropped lose their cursor, and so are filled again. */
  void createTables(Connection connection) throws SQLException {
    String script =
        """
        do $$ begin
          perform pg_advisory_xact_lock(hashtext('holdfast'));
          if to_regnamespace('holdfast') is null then create schema holdfast; end if;
          if to_regclass('holdfast.cursors') is null then
            create table holdfast.cursors (type text primary key, moment timestamptz not null, cursor text not null);
          end if;
          if to_regclass('%s') is null or to_regclass('%s') is null then
            %s; %s;
            delete from holdfast.cursors where type = '%s';
          end if;
        end $$
        """
            .formatted(cells.name, maps.name, cells.creation(), maps.creation(), type);
    try (Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }

  void deleteAll(Connection connection) throws SQLException {
    clear();
    try (Statement statement = connection.createStatement()) {
      statement.execute(cells.emptying() + ";" + maps.emptying());
    }
    isRefilling = true;
  }

  /** Sends the rest, before a commit. */
  void finish(Connection connection) throws SQLException {
    send(connection);
    if (isRefilling) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(cells.redating() + ";" + maps.redating());
      }
      isRefilling = false;
    }
  }

  void add(Change change, long millis) {
    switch (change) {
      case Change.Put(StoredValue it) -> {
        String json =
            storable(it.value() == null ? "null" : new String(Json.write(it.value()), UTF_8));
        set(it.object(), it.name(), it.key(), List.of(json, Long.toString(millis)));
      }
      case Change.Removal it -> set(it.object(), it.name(), it.key(), List.of());
      case Change.Deletion(ObjectAddress object) -> {
        batch.remove(object.id());
        deleted.add(object.id());
        bytes += BYTES_PER_ROW;
      }
    }
  }

  boolean isFull() {
    return bytes >= BATCH_BYTES;
  }

  void send(Connection connection) throws SQLException {
    for (Table table : List.of(cells, maps)) {
      var puts = new ArrayList<List<String>>();
      var removals = new ArrayList<List<String>>();
      batch
          .values()
          .forEach(rows ->
              rows.forEach((key, value) -> {
                if (key.size() == table.keys.size()) {
                  (value.isEmpty() ? removals : puts)
                      .add(Stream.concat(key.stream(), value.stream()).toList());
                }
              }));
      run(
          connection,
          "delete from " + table.name + " where id = any (?::text[])",
          deleted.stream().map(List::of).toList());
      run(connection, table.removal(), removals);
      run(connection, table.upsert(), puts);
    }
    clear();
  }

  private void clear() {
    deleted.clear();
    batch.clear();
    bytes = 0;
  }

  /** PostgreSQL stores neither a NUL nor half a surrogate pair, and one would stop the stream. */
  static String storable(String json) {
    return isPlain(json)
        ? json
        : UNSURE
            .matcher(json)
            .replaceAll(
                it -> it.group(1) == null ? Matcher.quoteReplacement(it.group()) : "\\\\ufffd");
  }

  /** Spares most text the patterns, which are slow. */
  private static boolean isPlain(String text) {
    for (int at = 0; at < text.length(); at++) {
      char it = text.charAt(at);
      if (it == 0 || it == '\\' || Character.isSurrogate(it)) {
        return false;
      }
    }
    return true;
  }

  private static String storableKey(String key) {
    return isPlain(key)
        ? key
        : UNSTORABLE
            .matcher(key)
            .replaceAll(it -> "\\\\u%04x".formatted((int) it.group().charAt(0)));
  }

  private void set(ObjectAddress object, String name, @Nullable Object key, List<String> value) {
    List<String> row =
        key == null
            ? List.of(object.id(), name)
            : List.of(object.id(), name, storableKey(key.toString()));
    List<String> before =
        batch.computeIfAbsent(object.id(), _ -> new LinkedHashMap<>()).put(row, value);
    bytes += bytesOf(value) + (before == null ? BYTES_PER_ROW + bytesOf(row) : -bytesOf(before));
  }

  private static long bytesOf(List<String> texts) {
    long sum = 0;
    for (String text : texts) {
      sum += 2L * text.length();
    }
    return sum;
  }

  /** Gives a statement each column of the rows as one array. */
  private static void run(Connection connection, String sql, List<List<String>> rows)
      throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int from = 0; from < rows.size(); from += STATEMENT_ROWS) {
        List<List<String>> some = rows.subList(from, Math.min(rows.size(), from + STATEMENT_ROWS));
        for (int column = 0; column < some.getFirst().size(); column++) {
          int own = column;
          statement.setObject(
              column + 1, some.stream().map(row -> row.get(own)).toArray(String[]::new));
        }
        statement.executeUpdate();
      }
    }
  }
}
