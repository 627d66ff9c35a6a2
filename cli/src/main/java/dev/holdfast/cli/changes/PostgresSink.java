package dev.holdfast.cli.changes;

import dev.holdfast.cli.changes.Database.Transaction;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.server.backup.ChangeSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Keeps two tables of one type current, in the schema {@code holdfast}. Each transaction has the
 * changes from one cursor to another, and goes on only if the database still has the first. So a
 * change is applied exactly once, whoever else writes or restores the tables.
 *
 * <p>Nothing rests on the lease. It only spares a second reader work that it could not commit.
 */
final class PostgresSink implements ChangeSink, AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PARTING = Duration.ofSeconds(3);

  /** Begins a stored cursor. Tables without it may have rows that are wrong, or in other forms. */
  private static final String FORM = "2:";

  /** SQL_ASCII keeps whatever bytes it is given. */
  private static final Set<String> ENCODINGS = Set.of("UTF8", "SQL_ASCII");

  private static final Set<String> NO_SUCH_TABLE = Set.of("42P01", "3F000");

  private static final String SHARED_TABLES = "holdfast.cursors, holdfast.leases";

  private static final String CREATION =
      """
      do $$ begin
        if to_regclass('holdfast.cursors') is null or to_regclass('holdfast.leases') is null then
          perform pg_advisory_xact_lock(hashtext('holdfast'));
          if not exists (select from pg_namespace where nspname = 'holdfast') then create schema holdfast; end if;
          create table if not exists holdfast.cursors (type text primary key, moment timestamptz not null, cursor text not null);
          create table if not exists holdfast.leases (type text primary key, reader text not null, renewed_at timestamptz not null);
        end if;
      end $$
      """;

  /** One from the future is from before the server's clock was set back. */
  private static final String OTHERS_LEASE =
      """
      select reader from holdfast.leases where type = ? and reader <> ?
      and abs(extract(epoch from clock_timestamp() - renewed_at)) < 20
      """;

  private static final String RENEWAL =
      """
      insert into holdfast.leases values (?, ?, clock_timestamp())
      on conflict (type) do update set reader = excluded.reader, renewed_at = excluded.renewed_at
      """;

  private static final String SAVING =
      """
      insert into holdfast.cursors values (?, ?::timestamptz, ?)
      on conflict (type) do update set moment = excluded.moment, cursor = excluded.cursor
      """;

  private final DatabaseUrl url;
  private final Database database;
  private final String type;
  private final PostgresTables tables;
  private final Consumer<String> notes;
  private final String reader = UUID.randomUUID().toString();
  private final Thread atExit = Thread.ofPlatform().name("lease").unstarted(this::leave);
  private PendingRows rows;
  private Optional<String> from = Optional.empty();
  private boolean isRefilling;
  private boolean hasCommitted;
  private volatile boolean hasLeased;

  /** The tables are not where this reader left them. It must resume. */
  static final class MovedException extends IOException {
    MovedException() {
      super("another reader or a restore has changed the tables");
    }
  }

  PostgresSink(String url, String type, boolean isPatient, Consumer<String> notes)
      throws IOException {
    this.url = new DatabaseUrl(url);
    this.type = type;
    this.notes = notes;
    tables = new PostgresTables(type);
    database = new Database(this.url, isPatient, notes);
    rows = new PendingRows();
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  /** It stands by while another reader has the lease. */
  @Override
  public Optional<Saved> resume() throws IOException, InterruptedException {
    forgetRows();
    for (boolean hasTold = false; !database.transact(this::takeOver); hasTold = true) {
      if (!hasTold) {
        notes.accept("Waiting for another reader of " + type + " to stop.");
      }
      Thread.sleep(PAUSE);
    }
    return from.map(it ->
        it.startsWith(FORM)
            ? new Saved(it.substring(FORM.length()), "")
            : new Saved(it, "an earlier release filled the tables"));
  }

  @Override
  public void restart(String why, Cursor state) throws IOException {
    forgetRows();
    isRefilling = true;
  }

  @Override
  public void accept(Change change, long millis) {
    try {
      rows.add(change, millis);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void commit(Cursor cursor) throws IOException, InterruptedException {
    rows.endBatch();
    String to = FORM + cursor.toText();
    while (!database.transact(in -> advance(in, to, cursor.millis()))) {
      Thread.sleep(PAUSE);
    }
    from = Optional.of(to);
    hasCommitted = true;
    forgetRows();
  }

  @Override
  public void close() throws IOException {
    try {
      Runtime.getRuntime().removeShutdownHook(atExit);
      leave();
    } catch (IllegalStateException _) {
      // The process is ending, and the hook runs.
    }
    rows.close();
  }

  private boolean takeOver(Transaction in) throws SQLException, IOException {
    String encoding = in.ask("show server_encoding").orElseThrow();
    if (!ENCODINGS.contains(encoding)) {
      throw new IOException(
          "the database's encoding is %s, which cannot hold all text. Give one that was made with encoding 'UTF8'"
              .formatted(encoding));
    }
    in.run(CREATION);
    lock(in, SHARED_TABLES);
    if (in.ask(OTHERS_LEASE, type, reader).isPresent() || !tryLock(in)) {
      return false;
    }
    from = storedCursor(in);
    hasLeased = true;
    in.run(RENEWAL, type, reader);
    return true;
  }

  /** Returns false if another reader's transaction is open. */
  private boolean advance(Transaction in, String to, long millis) throws SQLException, IOException {
    lock(in, SHARED_TABLES);
    if (!tryLock(in)) {
      return false;
    }
    Optional<String> stored = storedCursor(in);
    if (stored.equals(from)) {
      if (isRefilling) {
        tables.createMissing(in);
      }
      lock(in, tables.names());
      if (isRefilling) {
        tables.refill(rows, in);
      } else {
        tables.update(rows, in);
      }
      in.run(SAVING, type, Moments.textOf(millis), to);
    } else if (!stored.equals(Optional.of(to)) || in.ask(OTHERS_LEASE, type, reader).isPresent()) {
      throw new MovedException(); // Otherwise only the answer to this commit was lost.
    }
    in.run(RENEWAL, type, reader);
    return true;
  }

  /** To wait for some while holding others could make a restore the victim of a deadlock. */
  private static void lock(Transaction in, String names) throws SQLException, MovedException {
    try {
      in.run("lock " + names + " in row exclusive mode nowait");
    } catch (SQLException failure) {
      if (NO_SUCH_TABLE.contains(String.valueOf(failure.getSQLState()))) {
        throw new MovedException();
      }
      throw failure;
    }
  }

  /** A reader of an earlier release holds the same lock for as long as it is connected. */
  private boolean tryLock(Transaction in) throws SQLException {
    return in.ask(
            "select 1 where pg_try_advisory_xact_lock(hashtext('holdfast'), hashtext(?))", type)
        .isPresent();
  }

  /** Tables that were dropped have no cursor, and so are filled again. */
  private Optional<String> storedCursor(Transaction in) throws SQLException {
    return tables.exist(in)
        ? in.ask("select cursor from holdfast.cursors where type = ? for update nowait", type)
        : Optional.empty();
  }

  private void forgetRows() throws IOException {
    rows.close();
    rows = new PendingRows();
    isRefilling = false;
  }

  /** Gives the lease up, unless the database is slow to answer. It then runs out by itself. */
  private void leave() {
    database.close();
    if (!hasLeased) {
      return;
    }
    try (var last = new Database(url, false, _ -> {})) {
      Thread.ofPlatform().daemon().start(() -> release(last)).join(PARTING);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void release(Database last) {
    try {
      var _ =
          last.transact(in ->
              in.ask("delete from holdfast.leases where type = ? and reader = ?", type, reader));
    } catch (IOException | InterruptedException _) {
      // A reader that stands by waits a little longer.
    }
  }
}
