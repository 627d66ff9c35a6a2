package dev.holdfast.cli.changes;

import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.server.backup.ChangeSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * Keeps two tables of one type current, in the schema {@code holdfast}. Each transaction has the
 * changes from one moment to another and the new cursor, so a change is applied exactly once.
 */
final class PostgresSink implements ChangeSink, AutoCloseable {
  private static final String PREFIX = "jdbc:postgresql:";

  /** PostgreSQL cuts a name of over 63 bytes short, and the longest ends in {@code _cells_pkey}. */
  private static final int TYPE_LENGTH_MAX = 52;

  /** The classes of errors that pass: the connection, a conflict, room, a shutdown, a standby. */
  private static final Pattern PASSING = Pattern.compile("(08|40|53|57|58|25006|55P03).*");

  private final String url;
  private final String type;
  private final Consumer<String> notes;
  private PostgresRows rows;
  private @Nullable Connection connection;
  private boolean hasCommitted;

  /** The database may be back later. */
  static final class AwayException extends IOException {
    AwayException(String why, SQLException cause) {
      super(why, cause);
    }
  }

  PostgresSink(String url, String type, Consumer<String> notes) {
    if (!url.startsWith(PREFIX) || Driver.parseURL(url, null) == null) {
      throw new IllegalArgumentException(
          "--to must be like " + PREFIX + "//HOST/DATABASE?user=NAME");
    } else if (type.length() > TYPE_LENGTH_MAX) {
      throw new IllegalArgumentException(
          "a type of over " + TYPE_LENGTH_MAX + " characters cannot name a table");
    }
    this.url = url;
    this.type = type;
    this.notes = notes;
    rows = new PostgresRows(type);
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  /** A commit whose answer was lost may have happened, so only the database knows the cursor. */
  @Override
  public Optional<String> resume() throws IOException {
    close();
    rows = new PostgresRows(type);
    try {
      var defaults = new Properties();
      Optional.ofNullable(System.getenv("PGPASSWORD"))
          .ifPresent(it -> defaults.put("password", it));
      defaults.putAll(
          Map.of(
              "ApplicationName",
              "holdfast changes",
              "tcpKeepAlive",
              "true",
              "socketTimeout",
              "600"));
      connection = DriverManager.getConnection(url, defaults);
      connection.setAutoCommit(false);
      // The lock lasts as long as the connection, so a second reader stands by.
      if (!ask("select pg_try_advisory_lock(hashtext('holdfast'), hashtext(?))::text")
          .equals(Optional.of("true"))) {
        notes.accept("Waiting for another reader of " + type + " to stop.");
        var _ = ask("select pg_advisory_lock(hashtext('holdfast'), hashtext(?))::text");
      }
      connection.commit();
      rows.createTables(connection);
      connection.commit();
      Optional<String> cursor = ask("select cursor from holdfast.cursors where type = ?");
      connection.commit();
      return cursor;
    } catch (SQLException failure) {
      throw explain(failure);
    }
  }

  @Override
  public void restart(String why) throws IOException {
    try {
      rows.deleteAll(connected());
    } catch (SQLException failure) {
      throw explain(failure);
    }
  }

  @Override
  public void accept(Change change, long millis) {
    rows.add(change, millis);
    try {
      if (rows.isFull()) {
        rows.send(connected());
      }
    } catch (SQLException failure) {
      throw new UncheckedIOException(explain(failure));
    }
  }

  @Override
  public void commit(Cursor cursor) throws IOException {
    String save =
        """
        insert into holdfast.cursors values (?, ?::timestamptz, ?)
        on conflict (type) do update set moment = excluded.moment, cursor = excluded.cursor
        """;
    try (PreparedStatement statement = connected().prepareStatement(save)) {
      rows.finish(connected());
      statement.setString(1, type);
      statement.setString(2, Moments.textOf(cursor.millis()));
      statement.setString(3, cursor.toText());
      statement.executeUpdate();
      connected().commit();
      hasCommitted = true;
    } catch (SQLException failure) {
      throw explain(failure);
    }
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The server rolls back what a broken connection has left open.
    }
    connection = null;
  }

  private Optional<String> ask(String query) throws SQLException {
    try (PreparedStatement statement = connected().prepareStatement(query)) {
      statement.setString(1, type);
      try (ResultSet result = statement.executeQuery()) {
        return result.next() ? Optional.ofNullable(result.getString(1)) : Optional.empty();
      }
    }
  }

  private Connection connected() {
    return Objects.requireNonNull(connection);
  }

  /** It never quotes the URL, which may have a password. */
  private static IOException explain(SQLException failure) {
    String why = "PostgreSQL: " + failure.getMessage();
    return PASSING.matcher(String.valueOf(failure.getSQLState())).matches()
        ? new AwayException(why, failure)
        : new IOException(why, failure);
  }
}
