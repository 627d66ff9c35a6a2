package dev.holdfast.cli.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.holdfast.faults.cluster.Postgres;
import dev.holdfast.server.backup.ChangeSink.Saved;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/**
 * The stored cursor is the only truth, and a reader keeps nothing in the server between commits.
 */
class PostgresSinkIT extends PostgresRig {
  private static final String READERS =
      " from pg_stat_activity where application_name = 'holdfast changes'";

  @Test
  void tablesThatWereRestoredAreGoneOnFromTheirOwnCursor() throws Exception {
    PostgresSink sink = filled(database.url());
    database.query("create table dump as table holdfast.cursors");
    put(sink, "second", 2);
    sink.commit(cursor(2));
    database.query(
        """
        delete from holdfast.box_maps where key = 'second';
        delete from holdfast.cursors; insert into holdfast.cursors table dump
        """);

    put(sink, "third", 3);
    assertThatThrownBy(() -> sink.commit(cursor(3)))
        .isInstanceOf(PostgresSink.MovedException.class);
    assertThat(entries()).containsExactly("first=1");
    assertThat(sink.resume()).contains(new Saved(cursor(1).toText(), ""));
  }

  @Test
  void tablesThatWereEmptiedOrDroppedHaveNoCursor() throws Exception {
    for (String deed :
        new String[] {
          "truncate holdfast.cursors, holdfast.box_maps, holdfast.box_cells",
          "drop table holdfast.box_cells",
          "drop schema holdfast cascade"
        }) {
      try (PostgresSink sink = filled(database.url())) {
        database.query(deed);
        assertThatThrownBy(() -> sink.commit(cursor(2)))
            .isInstanceOf(PostgresSink.MovedException.class);
        assertThat(sink.resume()).isEmpty();
      }
    }
  }

  @Test
  void aReaderThatWakesAfterItsLeaseHasGoneToAnotherWritesNothing() throws Exception {
    PostgresSink paused = filled(database.url());
    put(paused, "seat", "held");
    database.query("update holdfast.leases set renewed_at = now() - interval '21 s'");
    PostgresSink second = sink(database.url());
    assertThat(second.resume()).isPresent();
    put(second, "seat", "sold");
    second.commit(cursor(3));

    assertThatThrownBy(() -> paused.commit(cursor(2)))
        .isInstanceOf(PostgresSink.MovedException.class);
    assertThat(entries()).containsExactly("first=1", "seat=\"sold\"");
  }

  @Test
  void aStandbyWaitsBetweenTransactionsAndAReaderThatStopsLeavesNoLease() throws Exception {
    PostgresSink first = filled(database.url());
    database.query("create table orders as select 1 n");
    Future<Optional<Saved>> standby = meanwhile(sink(database.url())::resume);
    await().forever().until(() -> notes.contains("Waiting for another reader of box to stop."));

    // It waits for every snapshot that is older.
    database.query("create index concurrently on orders (n)");
    assertThat(database.query("select count(*)" + READERS)).containsExactly("2");
    String lease = database.query("select reader from holdfast.leases").getFirst();
    first.close();
    assertThat(database.query("select reader from holdfast.leases")).doesNotContain(lease);
    assertThat(standby.get()).isPresent();
  }

  /** A pooler gives the session to another client after each transaction. */
  @Test
  void nothingOutlastsATransaction() throws Exception {
    PostgresSink sink = filled(database.url());
    database.query(
        """
        create table kept (what text);
        create function note() returns trigger language plpgsql as $$ begin
          insert into kept select name from pg_prepared_statements; return new; end $$;
        create trigger noting before update on holdfast.cursors for each row execute function note()
        """);
    for (int moment = 2; moment < 12; moment++) {
      put(sink, "k", moment);
      sink.commit(cursor(moment));
    }

    assertThat(database.query("table kept")).isEmpty();
    assertThat(database.query("select pid from pg_locks where locktype = 'advisory'")).isEmpty();
  }

  @Test
  void theServerEndsATransactionWhoseReaderFallsSilentWithinAStatement() throws Exception {
    int port = URI.create(database.url().substring("jdbc:".length())).getPort();
    try (var door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Future<Socket> silenced = meanwhile(() -> relay(door.accept(), server, 100_000));
      PostgresSink lost = filled(database.url().replace(":" + port, ":" + door.getLocalPort()));
      put(lost, "large", "x".repeat(200_000));
      var _ = meanwhile(() -> commit(lost, 2));
      try (var _ = silenced.get()) {
        assertThat(database.query("select pid" + READERS + " and xact_start is not null"))
            .hasSize(1);

        assertThat(sink(database.url()).resume()).contains(new Saved(cursor(1).toText(), ""));
        assertThat(entries()).containsExactly("first=1");
      }
    }
  }

  @Test
  void aTableInUseIsWaitedForWithNoLockAskedFor() throws Exception {
    PostgresSink sink = filled(database.url());
    put(sink, "second", 2);
    try (var user = DriverManager.getConnection(database.url());
        var statement = user.createStatement()) {
      user.setAutoCommit(false);
      statement.execute("create index on holdfast.box_maps (value)");
      Future<?> committing = meanwhile(() -> commit(sink, 2));
      await().forever().until(() -> !notes.isEmpty());
      assertThat(notes.getFirst()).contains("could not obtain lock");
      statement.execute("lock holdfast.cursors");
      user.commit();
      committing.get();
    }
    assertThat(entries()).containsExactly("first=1", "second=2");
  }

  @Test
  void aCommitIsTriedAgainAfterItsSessionWasEnded() throws Exception {
    PostgresSink sink = filled(database.url());
    database.query(
        """
        create sequence tries;
        create function fail() returns trigger language plpgsql as $$ begin
          if nextval('tries') = 1 then raise sqlstate '25P03'; end if; return new; end $$;
        create trigger failing before update on holdfast.cursors for each row execute function fail()
        """);
    put(sink, "second", 2);
    database.crashAndRestart();
    database.query("select setval('tries', 1, false)");
    sink.commit(cursor(2));

    assertThat(entries()).containsExactly("first=1", "second=2");
    assertThat(database.query("select last_value from tries")).containsExactly("2");
  }

  @Test
  void aRolesTimeOutDoesNotEndALongStatement() throws Exception {
    filled(database.url()).close();
    database.query(
        """
        create role slow superuser login; alter role slow set statement_timeout = '1s';
        create function dawdle() returns trigger language plpgsql as $$ begin perform pg_sleep(1.5); return null; end $$;
        create trigger dawdling before delete on holdfast.box_maps execute function dawdle()
        """);
    filled(database.url().replace("=test", "=slow"));

    assertThat(notes).isEmpty();
  }

  @Test
  void aTableThatTheUsersTriggerMissesIsNamed() throws Exception {
    PostgresSink sink = filled(database.url());
    database.query(
        """
        create function audit() returns trigger language plpgsql as $$ begin insert into audits default values; return null; end $$;
        create trigger auditing after insert on holdfast.box_maps execute function audit()
        """);
    put(sink, "second", 2);

    assertThatThrownBy(() -> sink.commit(cursor(2))).hasMessageContaining("audits");
  }

  @Test
  void readersOfManyTypesCanBeginAtOnce() throws Exception {
    for (int round = 0; round < 5; round++) {
      database.query("drop schema if exists holdfast cascade");
      var readers = new ArrayList<Future<Boolean>>();
      for (int i = 0; i < 8; i++) {
        var sink = new PostgresSink(database.url(), "type" + i, false, notes::add);
        readers.add(
            meanwhile(() -> {
              try (sink) {
                sink.restart(sink.resume().map(Saved::flaw).orElse(""), cursor(1));
                return commit(sink, 1);
              }
            }));
      }
      for (Future<Boolean> reader : readers) {
        reader.get();
      }
      assertThat(database.query("select type from holdfast.cursors")).hasSize(8);
    }
  }

  @Test
  void ofSeveralHostsThePrimaryIsTaken() throws Exception {
    try (var standby = new Postgres()) {
      standby.query("alter database postgres set default_transaction_read_only = on");
      String host = URI.create(standby.url().substring("jdbc:".length())).getAuthority();
      filled(database.url().replace("//", "//" + host + ","));
    }
    assertThat(entries()).containsExactly("first=1");
  }

  @Test
  void aReaderOfAnEarlierReleaseIsStoodByFor() throws Exception {
    Future<Optional<Saved>> standby;
    try (var earlier = DriverManager.getConnection(database.url());
        var statement = earlier.createStatement()) {
      statement.execute("select pg_advisory_lock(hashtext('holdfast'), hashtext('box'))");
      standby = meanwhile(sink(database.url())::resume);
      await().atMost(Duration.ofMinutes(1)).until(() -> !notes.isEmpty());
      assertThat(standby).isNotDone();
    }
    assertThat(standby.get()).isEmpty();
  }

  private static boolean commit(PostgresSink sink, long millis) throws Exception {
    sink.commit(cursor(millis));
    return true;
  }

  /** Passes on so many of the client's bytes, and then leaves both connections open. */
  private static Socket relay(Socket client, Socket server, int bytes) throws IOException {
    var _ = meanwhile(() -> server.getInputStream().transferTo(client.getOutputStream()));
    var buffer = new byte[8192];
    for (int left = bytes; left > 0; ) {
      int count = client.getInputStream().read(buffer, 0, Math.min(left, buffer.length));
      server.getOutputStream().write(buffer, 0, count);
      left -= count;
    }
    return client;
  }

  private static <T> Future<T> meanwhile(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
