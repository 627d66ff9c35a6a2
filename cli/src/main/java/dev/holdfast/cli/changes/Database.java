package dev.holdfast.cli.changes;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions, and tries one again that failed for a cause that passes. Nothing outlasts a
 * transaction, so a pooler may give each to another session. It waits only between them.
 */
final class Database implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** The server ends a transaction whose reader falls silent, and lets a long one take its time. */
  private static final String BEGINNING =
      """
      set transaction isolation level read committed;
      select set_config(name, value, true) from (values
        ('idle_in_transaction_session_timeout', '20s'), ('lock_timeout', '5s'),
        ('statement_timeout', '0'), ('transaction_timeout', '0')) settings (name, value)
      where current_setting(name, true) is not null
      """;

  /** A conflict, or a lock. */
  private static final Pattern IN_USE = Pattern.compile("40...|55P03");

  /**
   * The connection, room, a shutdown, a standby, a session that was ended for its silence, or a
   * table whose restore has not yet come to its primary key.
   */
  private static final Pattern AWAY = Pattern.compile("(08|53|57|58)...|25006|25P03|25P04|42P10");

  private static final String NO_SUCH_DATABASE = "3D000";
  private static final Pattern ABOUT_DATA = Pattern.compile("(22|23|54)...");

  private final DatabaseUrl url;
  private final boolean isPatient;
  private final Consumer<String> notes;
  private volatile @Nullable Connection connection;
  private volatile boolean isClosed;
  private boolean hasConnected;

  interface Work<T> {
    T in(Transaction transaction) throws SQLException, IOException;
  }

  /** One that is open. */
  record Transaction(Connection connection) {
    void run(String sql, String... parameters) throws SQLException {
      var _ = ask(sql, parameters);
    }

    /** Returns the first column of the first row, if there is one and it is not null. */
    Optional<String> ask(String sql, String... parameters) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        for (int i = 0; i < parameters.length; i++) {
          statement.setString(i + 1, parameters[i]);
        }
        if (!statement.execute()) {
          return Optional.empty();
        }
        ResultSet result = statement.getResultSet();
        return result.next() ? Optional.ofNullable(result.getString(1)) : Optional.empty();
      }
    }

    /** For work on a whole table, which no time-out is long enough for. */
    void runLong(String sql) throws SQLException {
      int usualMillis = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, 0);
      run(sql);
      connection.setNetworkTimeout(Runnable::run, usualMillis);
    }

    /** Drops all that it has done, and its locks. The work must then end by throwing. */
    void beginAgain() throws SQLException {
      connection.rollback();
      run(BEGINNING);
    }
  }

  /** If it is patient, it waits for a server that is away. It always waits for a table in use. */
  Database(DatabaseUrl url, boolean isPatient, Consumer<String> notes) {
    this.url = url;
    this.isPatient = isPatient;
    this.notes = notes;
  }

  static boolean isAboutData(SQLException failure) {
    return ABOUT_DATA.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  /** The work may run again after it has been committed, if the answer to that was lost. */
  <T> T transact(Work<T> work) throws IOException, InterruptedException {
    for (String told = ""; ; Thread.sleep(PAUSE)) {
      try {
        return attempt(work);
      } catch (SQLException failure) {
        String why = explain(failure);
        if (isClosed || !passes(String.valueOf(failure.getSQLState()))) {
          throw new IOException(isClosed ? "it was stopped" : why, failure);
        } else if (!told.equals(why)) {
          told = why;
          notes.accept("Waiting for " + why);
        }
      }
    }
  }

  /** Any thread may call it. The server rolls back what is open. */
  @Override
  public void close() {
    isClosed = true;
    disconnect();
  }

  private <T> T attempt(Work<T> work) throws SQLException, IOException {
    try {
      Connection open = connection;
      if (open == null) {
        open = url.connect();
        connection = open;
        hasConnected = true;
        open.setAutoCommit(false);
      }
      if (isClosed) {
        throw new SQLException();
      }
      var transaction = new Transaction(open);
      transaction.run(BEGINNING);
      T result = work.in(transaction);
      open.commit();
      return result;
    } catch (SQLException | IOException | RuntimeException failure) {
      disconnect();
      throw failure;
    }
  }

  /** A database that is missing at the start has been mistyped. Later, it is being made again. */
  private boolean passes(String state) {
    boolean isAway =
        AWAY.matcher(state).matches() || (hasConnected && state.equals(NO_SUCH_DATABASE));
    return IN_USE.matcher(state).matches() || (isPatient && isAway);
  }

  private void disconnect() {
    Connection open = connection;
    connection = null;
    try {
      if (open != null) {
        open.abort(Runnable::run);
      }
    } catch (SQLException _) {
      // It is broken already.
    }
  }

  private static String explain(SQLException failure) {
    return "PostgreSQL: "
        + failure.getMessage()
        + (failure.getCause() instanceof IOException cause ? " (" + cause + ")" : "");
  }
}
