package dev.holdfast.cli.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.cli.changes.Database.Transaction;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** One type's two tables, and the statements that write them. */
final class PostgresTables {
  /** PostgreSQL cuts a name of over 63 bytes short, and the longest ends in {@code _cells_pkey}. */
  private static final int TYPE_LENGTH_MAX = 52;

  /** The driver needs some ten times a statement's length, so longer rows go ahead in pieces. */
  private static final int PIECE_BYTES = 4 << 20;

  private static final String PIECES = "(select string_agg(piece, '' order by place) from pieces)";

  private final Table cells;
  private final Table maps;

  private record Table(String name, List<String> keys) {
    static final String ROWS = " from jsonb_array_elements(?::jsonb) r";

    String keyList() {
      return String.join(", ", keys);
    }

    String givenKeys() {
      return IntStream.range(0, keys.size())
          .mapToObj(it -> "r->>" + it)
          .collect(Collectors.joining(", "));
    }

    String creation() {
      return "create table %s (%s text, value jsonb not null, changed_at timestamptz, primary key (%s))"
          .formatted(name, String.join(" text, ", keys), keyList());
    }

    String upsert() {
      return """
      insert into %1$s (%2$s, value, changed_at)
      select %3$s, r->4, to_timestamp(nullif((r->>3)::bigint, 0) / 1000.0) %4$s
      on conflict (%2$s) do update set value = excluded.value, changed_at = excluded.changed_at
      """
          .formatted(name, keyList(), givenKeys(), ROWS);
    }

    String removal() {
      return "delete from %s where (%s) in (select %s %s)"
          .formatted(name, keyList(), givenKeys(), ROWS);
    }

    String deletion() {
      return "delete from %s where id = any (array(select r->>0 %s))".formatted(name, ROWS);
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
  }

  /** A type's name has no quotes. */
  PostgresTables(String type) {
    if (type.length() > TYPE_LENGTH_MAX) {
      throw new IllegalArgumentException(
          "a type of over " + TYPE_LENGTH_MAX + " characters cannot name a table");
    }
    cells = new Table("holdfast.\"" + type + "_cells\"", List.of("id", "cell"));
    maps = new Table("holdfast.\"" + type + "_maps\"", List.of("id", "map", "key"));
  }

  boolean exist(Transaction in) throws SQLException {
    return exists(cells, in) && exists(maps, in);
  }

  String names() {
    return cells.name + ", " + maps.name;
  }

  void createMissing(Transaction in) throws SQLException {
    for (Table table : List.of(cells, maps)) {
      if (!exists(table, in)) {
        in.run(table.creation());
      }
    }
  }

  /** Applies changes to the rows that are there. */
  void update(PendingRows rows, Transaction in) throws SQLException, IOException {
    rows.replay((action, json) -> run(action, json, in));
  }

  /** Puts a whole state in their place. */
  void refill(PendingRows rows, Transaction in) throws SQLException, IOException {
    in.runLong(cells.emptying() + ";" + maps.emptying());
    update(rows, in);
    in.runLong(cells.redating() + ";" + maps.redating());
  }

  private static boolean exists(Table table, Transaction in) throws SQLException {
    return in.ask("select to_regclass(?)::text", table.name).isPresent();
  }

  private void run(PendingRows.Action action, byte[] rows, Transaction in)
      throws SQLException, IOException {
    List<String> statements =
        switch (action) {
          case DELETE_OBJECTS -> List.of(cells.deletion(), maps.deletion());
          case REMOVE_CELLS -> List.of(cells.removal());
          case REMOVE_ENTRIES -> List.of(maps.removal());
          case PUT_CELLS -> List.of(cells.upsert());
          case PUT_ENTRIES -> List.of(maps.upsert());
        };
    for (String statement : statements) {
      try {
        send(statement, rows, in);
      } catch (SQLException failure) {
        if (Database.isAboutData(failure)) {
          nameTheRow(statement, new String(rows, UTF_8), in);
        }
        throw failure;
      }
    }
  }

  private static void send(String statement, byte[] rows, Transaction in) throws SQLException {
    if (rows.length <= PIECE_BYTES) {
      in.run(statement, new String(rows, UTF_8));
      return;
    }
    in.run("create temporary table if not exists pieces (place int, piece text) on commit drop");
    for (int from = 0, to; from < rows.length; from = to) {
      to = Math.min(rows.length, from + PIECE_BYTES);
      while (to < rows.length && (rows[to] & 0xc0) == 0x80) {
        to++; // It is within a character.
      }
      in.run(
          "insert into pieces values (" + from + ", ?)", new String(rows, from, to - from, UTF_8));
    }
    in.run(statement.replace("?", PIECES));
    in.run("truncate pieces");
  }

  /**
   * An index or a constraint of the user's own may refuse a row, and the server does not say which.
   */
  private static void nameTheRow(String statement, String rows, Transaction in)
      throws SQLException, IOException {
    in.beginAgain();
    for (String row : rows.substring(1, rows.length() - 1).split(",\n", -1)) {
      try {
        send(statement, ("[" + row + "]").getBytes(UTF_8), in);
      } catch (SQLException failure) {
        if (!Database.isAboutData(failure)) {
          throw failure;
        }
        try (JsonParser columns = JsonMapper.shared().createParser(row)) {
          columns.nextToken();
          throw new IOException(
              "PostgreSQL refuses the row of the id %s, the name %s and the key '%s': %s"
                  .formatted(
                      columns.nextStringValue(),
                      columns.nextStringValue(),
                      columns.nextStringValue(),
                      failure.getMessage()),
              failure);
        }
      }
    }
  }
}
