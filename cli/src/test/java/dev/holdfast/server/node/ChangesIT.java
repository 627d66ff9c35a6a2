package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.cli.Commands;
import dev.holdfast.faults.cluster.Postgres;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.read.Archive;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.bucket.Location;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Whoever applies a type's changes in order has what {@code export} gives. */
@Timeout(300)
class ChangesIT {
  private static final String TIMES =
      "select changed_at from holdfast.shelf_maps where changed_at > now() - interval '1 hour'"
          + " order by id, map, key";

  private @TempDir Path folder;
  private final Map<List<String>, JsonNode> applied = new HashMap<>();
  private long seeds;

  @Test
  void linesFromACursorAddUpToTheExportThroughDeletionsAndAnEmptiedBackup() throws Exception {
    String cursor = "--cursor=" + folder.resolve("cursor");
    try (var cluster = start("a")) {
      stir(cluster);
      apply(changes(cursor));
      assertThat(applied).isNotEmpty().isEqualTo(exportOf(cluster));
      assertThat(changes(cursor)).isEmpty();
      var seen = new ArrayList<String>();
      for (int round = 0; round < 4; round++) {
        stir(cluster);
        List<String> lines = changes(cursor);
        seen.addAll(lines);
        apply(lines);
        assertThat(applied).isEqualTo(exportOf(cluster));
      }
      assertThat(seen)
          .noneMatch(it -> it.contains("restart") || it.contains("news"))
          .anyMatch(it -> it.matches("\\{\"id\":\"\\w+\",\"deleted\":true}"))
          .anyMatch(it -> it.endsWith("\"cell\":\"front\",\"deleted\":true}"))
          .anyMatch(it -> it.endsWith("\"key\":\"plum\",\"deleted\":true}"));

      Files.move(Folders.list(place()).getFirst(), folder.resolve("gone"));
      stir(cluster);
      List<String> lines = changes(cursor);
      assertThat(lines.getFirst()).isEqualTo("{\"restart\":\"the backup has been emptied\"}");
      apply(lines);
      assertThat(applied).isEqualTo(exportOf(cluster));
    }
    Folders.deleteTree(place());
    try (var cluster = start("b")) {
      stir(cluster);
      assertThatThrownBy(() -> changes(cursor))
          .hasMessageContainingAll("another timeline", "--afresh");
      apply(changes(cursor, "--afresh"));
      assertThat(applied).isEqualTo(exportOf(cluster));
    }
  }

  @Test
  void aStreamFailsWhereTheNewestFilesAreGone() throws Exception {
    String cursor = "--cursor=" + folder.resolve("cursor");
    List<Path> earlier;
    try (var cluster = start("a")) {
      stir(cluster);
      changes(cursor);
      earlier = logFiles();
      stir(cluster);
      long stirredMillis = System.currentTimeMillis();
      await(() -> {
        try (var history = History.open(new Location.Folder(place()))) {
          Archive archive = history.archive();
          return Reached.of(archive.bucket(), archive.compression()) > stirredMillis;
        } finally {
          stir(cluster);
        }
      });
    }
    for (Path file : logFiles()) {
      if (!earlier.contains(file)) {
        Files.delete(file);
      }
    }

    assertThatThrownBy(() -> changes(cursor)).hasMessageContaining("files are gone");
  }

  /** A walk would fail at a draft that a node has just renamed. */
  private List<Path> logFiles() throws IOException {
    var files = new ArrayList<Path>();
    for (Path run : Folders.list(Folders.list(place()).getFirst().resolve("log"))) {
      for (Path quarter : Folders.list(run)) {
        files.addAll(Folders.list(quarter));
      }
    }
    return files;
  }

  @Test
  void aStreamStopsOnceAnotherClusterHasTakenThePlaceOfItsOwn() throws Exception {
    Path cursor = folder.resolve("cursor");
    var following = new FutureTask<>(() -> changes("--cursor=" + cursor, "--follow"));
    try (var cluster = start("a")) {
      stir(cluster);
      Thread.ofVirtual().start(following);
      await(() -> Files.exists(cursor));
    }
    try (var _ = start("b")) {
      await(following::isDone);
      assertThatThrownBy(following::get).hasMessageContaining("several clusters");
      assertThatThrownBy(() -> changes("--cursor=" + cursor))
          .hasMessageContaining("several clusters");
    } finally {
      following.cancel(true);
    }
  }

  @Test
  void aStreamOfOneClustersFolderStopsForALaterClusterAndNotForAnEarlierOne() throws Exception {
    String cursor = "--cursor=" + folder.resolve("cursor");
    try (var cluster = start("a")) {
      stir(cluster);
    }
    Path first = Folders.list(place()).getFirst();
    changes(cursor, "--backup=" + first);
    assertThat(changes(cursor, "--backup=" + first)).isEmpty();
    try (var cluster = start("b")) {
      await(() -> Folders.list(place()).size() == 2);
      stir(cluster, secondBeside(first));
    }
    String second = "--backup=" + secondBeside(first);

    assertThatThrownBy(() -> changes(cursor, "--backup=" + first))
        .hasMessageContainingAll("--afresh", secondBeside(first).toString());
    assertThatThrownBy(() -> changes(cursor, "--backup=" + first, "--follow"))
        .hasMessageContaining(secondBeside(first).toString());
    assertThat(changes(cursor, second, "--afresh")).isNotEmpty();
    assertThat(changes(cursor, second)).isEmpty();
  }

  private Path secondBeside(Path first) throws IOException {
    return Folders.list(place()).stream().filter(it -> !it.equals(first)).findAny().orElseThrow();
  }

  @Test
  void tablesEqualTheExportAndTakeTextThatPostgresCannotStore() throws Exception {
    Assumptions.assumeTrue(Postgres.isInstalled(), "see .ci/run");
    try (var database = new Postgres();
        var cluster = start("a")) {
      for (int round = 0; round < 4; round++) {
        stir(cluster);
        changes("--to", database.url());
        assertThat(tablesOf(database)).isEqualTo(tablesDueFor(cluster));
        if (round == 2) {
          database.query("drop table holdfast.shelf_cells");
        } else if (round == 1) {
          List<String> times = database.query(TIMES);
          changes("--to", database.url(), "--afresh");
          assertThat(database.query(TIMES)).isNotEmpty().isEqualTo(times);
        }
      }
      assertThat(cluster.call("POST", "/shelves/odd").statusCode()).isEqualTo(204);
      stir(cluster);
      changes("--to", database.url());

      assertThat(
              database.query(
                  "select key || (value->>'label') from holdfast.shelf_maps where id = 'odd'"))
          .containsExactly("a\\u0000bc\\u0000d");
    }
  }

  @Test
  void aRunThatEndsWithinItsStateIsFollowedByARestart() throws Exception {
    String cursor = "--cursor=" + folder.resolve("cursor");
    try (var cluster = start("a")) {
      for (String[] flags : List.of(new String[] {cursor}, new String[] {cursor, "--afresh"})) {
        stir(cluster);
        var printed = new ByteArrayOutputStream();
        var failing =
            new PrintStream(printed, true, UTF_8) {
              @Override
              public boolean checkError() {
                return true;
              }
            };
        assertThatThrownBy(() -> run(failing, "shelf", flags)).hasMessageContaining("stdout");
        List<String> lines = printed.toString(UTF_8).lines().toList();
        apply(lines.subList(0, 2));

        stir(cluster);
        lines = changes(cursor);
        assertThat(lines.getFirst()).startsWith("{\"restart\":");
        apply(lines);
        assertThat(applied).isEqualTo(exportOf(cluster));
      }
    }
  }

  @Test
  void aMistypedTypeIsRefusedWithTheTypesThatThereAre() throws Exception {
    try (var cluster = start("a")) {
      stir(cluster);
      assertThatThrownBy(() -> run(System.out, "shelves"))
          .hasMessageContaining("the type shelves. Its types are [shelf]");
    }
  }

  @Test
  void tablesOfAnEarlierReleaseAreFilledAgainOnce() throws Exception {
    Assumptions.assumeTrue(Postgres.isInstalled(), "see .ci/run");
    try (var database = new Postgres();
        var cluster = start("a")) {
      stir(cluster);
      changes("--to", database.url());
      String stale = "insert into holdfast.shelf_maps values ('gone', 'jars', 'k', '1')";
      database.query(
          stale
              + "; drop table holdfast.leases"
              + "; update holdfast.cursors set cursor = regexp_replace(cursor, '.*:', '')");
      changes("--to", database.url());
      assertThat(tablesOf(database)).isEqualTo(tablesDueFor(cluster));

      database.query(stale);
      changes("--to", database.url());
      assertThat(tablesOf(database)).containsKey(List.of("gone", "jars", "k"));
    }
  }

  private TestCluster start(String name) throws Exception {
    Files.createDirectories(place());
    return new TestCluster(
        folder.resolve(name),
        Pantry.class,
        ContinuousBackupIT.uploadingTo(place().toString()),
        "--shards=2");
  }

  private Path place() {
    return folder.resolve("backup");
  }

  /**
   * Many turns of a few objects at once, so that they share entries. It returns once they are
   * uploaded.
   */
  private void stir(TestCluster cluster) {
    stir(cluster, place());
  }

  private void stir(TestCluster cluster, Path backup) {
    try (var clients = Executors.newFixedThreadPool(16)) {
      for (int left = 400; left > 0; left--) {
        String path = "/shelves/s" + left % 5 + "/" + ++seeds * 0x9E3779B97F4A7C15L;
        clients.execute(() -> cluster.call("POST", path));
      }
    }
    Instant now = Instant.now();
    await(() -> {
      try (var history = History.open(new Location.Folder(backup))) {
        return Instant.parse(history.check(null).began()).isAfter(now);
      } catch (IOException _) {
        return false; // The nodes have yet to notice that it was emptied.
      }
    });
  }

  private List<String> changes(String... flags) throws IOException {
    var printed = new ByteArrayOutputStream();
    run(new PrintStream(printed, true, UTF_8), "shelf", flags);
    return printed.toString(UTF_8).lines().toList();
  }

  private void run(PrintStream out, String type, String... flags) throws IOException {
    PrintStream usual = System.out;
    var complaint = new StringWriter();
    System.setOut(out);
    try {
      Stream<String> command =
          Stream.concat(
              Stream.of("changes", type, "--backup", place().toString()), Stream.of(flags));
      if (Commands.commandLine()
              .setErr(new PrintWriter(complaint, true))
              .execute(command.toArray(String[]::new))
          != 0) {
        throw new IOException(complaint.toString());
      }
    } finally {
      System.setOut(usual);
    }
  }

  private void apply(List<String> lines) {
    applyTo(applied, lines);
  }

  private static Map<List<String>, JsonNode> exportOf(TestCluster cluster) {
    return applyTo(new HashMap<>(), cluster.output("export", "shelf").lines().toList());
  }

  private static Map<List<String>, JsonNode> tablesOf(Postgres database) throws SQLException {
    List<String> rows =
        database.query(
            "select to_jsonb(t) from holdfast.shelf_cells t union all select to_jsonb(t) from"
                + " holdfast.shelf_maps t");
    return applyTo(new HashMap<>(), rows);
  }

  /** One of the pantry's words looks like an escape, so a table has its backslash escaped. */
  private static Map<List<String>, JsonNode> tablesDueFor(TestCluster cluster) {
    String export = cluster.output("export", "shelf");
    assertThat(export).contains("\\\\u0000");
    return applyTo(new HashMap<>(), export.replace("\\\\u0000", "\\\\u005cu0000").lines().toList());
  }

  private static Map<List<String>, JsonNode> applyTo(
      Map<List<String>, JsonNode> rows, List<String> lines) {
    for (String text : lines) {
      JsonNode line = JsonMapper.shared().readTree(text);
      List<String> key =
          Stream.of("id", "cell", "map", "key")
              .filter(line::has)
              .map(it -> line.get(it).asString())
              .toList();
      if (line.has("value")) {
        rows.put(key, line.get("value"));
      } else {
        rows.keySet()
            .removeIf(it -> it.size() >= key.size() && it.subList(0, key.size()).equals(key));
      }
    }
    return rows;
  }
}
