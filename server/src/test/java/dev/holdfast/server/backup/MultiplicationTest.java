package dev.holdfast.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MultiplicationTest {
  private static final int PARENTS = 3;
  private static final List<Key> SHARDS_OWN = List.of(Layout.KEY_GENERATION, Layout.KEY_DATES);

  private @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"6", "21", "600"})
  void eachShardGetsItsObjectsRowsAndItsParentsOwn(int shards) throws Exception {
    var copy = new BackupFolder(folder.resolve("copy"));

    Multiplication.write(backupWithRowsOf(PARENTS), shards, copy);

    assertThat(copy.manifest().id()).isEqualTo("monday");
    assertThat(copy.manifest().shards()).hasSize(shards);
    for (Manifest.Shard child : copy.manifest().shards()) {
      var found = new ArrayList<Key>();
      copy.read(copy.verify(child), chunk -> Puts.forEach(chunk, (key, _) -> found.add(key)));
      assertThat(found).isEqualTo(rowsOf(child.shard(), shards));
      assertThat(child.epochs()).isEqualTo(10 + child.shard() * PARENTS / shards);
    }
  }

  @Test
  void aRowInTheWrongShardIsNotPassedOn() throws Exception {
    BackupFolder mixed = backupWithRowsOf(PARENTS + 1);

    assertThatThrownBy(() -> Multiplication.write(mixed, 6, new BackupFolder(folder.resolve("c"))))
        .hasMessageContaining("another shard's object");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "8 | 1000   | one of 896, 960, 1024, 1088, 1152",
        "8 | 32     | one of 64, 128, 192, 256, 320",
        "8 | 0      | one of 64, 128, 192, 256, 320",
        "8 | 131072 | one of 65280, 65344, 65408, 65472, 65536",
        "5 | 128    | only into its own 64 shards"
      })
  void anyOtherCountIsRefusedWithThoseThatWouldDo(int format, int shards, String advice) {
    var own = IntStream.range(0, 64).mapToObj(it -> new Manifest.Shard(it, 1, 0, "")).toList();

    assertThatThrownBy(() -> Multiplication.check(manifest(format, own), shards))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(advice);
  }

  private BackupFolder backupWithRowsOf(int shards) throws Exception {
    var backup = new BackupFolder(folder.resolve("backup"));
    backup.create();
    var written = new ArrayList<Manifest.Shard>();
    for (int shard = 0; shard < PARENTS; shard++) {
      List<Key> rows = rowsOf(shard, shards);
      written.add(
          backup.writeWith(
              shard,
              10 + shard,
              out -> {
                for (Key row : rows) {
                  out.accept(new Changes().put(row.bytes(), new byte[1]).toBytes());
                }
              }));
    }
    backup.finish(manifest(Manifest.FORMAT, written));
    return backup;
  }

  private static List<Key> rowsOf(int shard, int shards) {
    var map = new ShardMap(shards);
    Stream<Key> ofObjects =
        IntStream.range(0, 100)
            .mapToObj(it -> new ObjectAddress(it % 2 == 0 ? "show" : "account", "id" + it))
            .filter(object -> object.shard(map) == shard)
            .flatMap(object ->
                Stream.of(
                    Layout.REPLAYS.address(object),
                    Layout.WITHDRAWALS.address(object),
                    Layout.listingOf(object),
                    Layout.qualify(object, Layout.LIFE),
                    Layout.qualify(object, Layout.WAKE),
                    Layout.qualify(object, Layout.requestKeysOf(4).text("key")),
                    Layout.qualify(object, Layout.RESTRICTIONS)));
    return Stream.concat(SHARDS_OWN.stream(), ofObjects).sorted().toList();
  }

  private static Manifest manifest(int format, List<Manifest.Shard> shards) {
    return new Manifest(format, "monday", "old", "then", "then", "", shards);
  }
}
