package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(420)
class ChangesUnderFaultsIT {
  /** Each write changes a hold, so one that changes nothing is a change that was applied twice. */
  private static final String NO_REPEATS =
      """
      create table repeats (id text, key text);
      create function note() returns trigger language plpgsql as
        'begin insert into repeats values (old.id, old.key); return new; end';
      create trigger noting after update on holdfast.show_maps
        for each row when (old.map = 'holds' and old.value = new.value and old.changed_at = new.changed_at) execute function note()
      """;

  @TempDir Path folder;

  @Test
  void theTablesEqualTheExportAfterOwnersTheReaderAndTheDatabaseAreKilled() throws Exception {
    Assumptions.assumeTrue(Postgres.isInstalled(), "see .ci/run");
    String place = folder.resolve("backup").toString();
    try (var database = new Postgres();
        var shop = new Shop(folder.resolve("shop"), Map.of(), "--backup", place)) {
      String[] follow = {"changes", "show", "--backup", place, "--follow", "--to", database.url()};
      Process reader = shop.holdfast("reader", follow);
      shop.sell();
      Shop.eventually().ignoreExceptions().until(() -> holdsIn(database) > 0);
      database.query(NO_REPEATS);
      for (ClusterFile.Node node : shop.nodes()) {
        shop.kill(node);
        shop.awaitHolds(100);
        Process standby = shop.holdfast("reader", follow);
        shop.restart(node);
        reader.destroyForcibly().waitFor();
        reader = standby;
        awaitMore(database);
        database.crashAndRestart();
        awaitMore(database);
      }
      shop.stopSelling();

      Shop.eventually()
          .untilAsserted(() ->
              assertThat(
                      parsed(
                          database.query(
                              """
                              select to_jsonb(t) from holdfast.show_cells t
                              union all select to_jsonb(t) from holdfast.show_maps t
                              """)))
                  .isEqualTo(parsed(shop.linesOf("export", "show", shop.admin()))));
      assertThat(holdsIn(database)).isGreaterThanOrEqualTo(shop.confirmed.size());
      assertThat(database.query("select key from repeats")).as(shop.outputOf("reader")).isEmpty();
      String guide =
          Files.readString(Path.of(System.getProperty("holdfast.root"), "docs/guide.md"));
      String queries =
          guide
              .split("```sql\n", -1)[1]
              .split("```", -1)[0]
              .replace("= 'PAID'", "is not null")
              .replace("current_date", "current_date - 1")
              .replace("'ann'", "'b1'");
      for (String query : queries.strip().split(";")) {
        assertThat(database.query(query)).as(query).isNotEmpty();
      }
    }
  }

  private static void awaitMore(Postgres database) throws SQLException {
    int before = holdsIn(database);
    Shop.eventually().until(() -> holdsIn(database) > before + 100);
  }

  private static int holdsIn(Postgres database) throws SQLException {
    return Integer.parseInt(
        database.query("select count(*) from holdfast.show_maps where map = 'holds'").getFirst());
  }

  private static Map<List<String>, JsonNode> parsed(List<String> lines) {
    return lines.stream()
        .map(JsonMapper.shared()::readTree)
        .collect(
            Collectors.toMap(
                line ->
                    Stream.of("id", "cell", "map", "key")
                        .map(it -> line.path(it).asString(""))
                        .toList(),
                line -> line.get("value")));
  }
}
