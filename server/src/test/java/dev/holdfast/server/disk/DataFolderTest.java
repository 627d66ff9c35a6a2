package dev.holdfast.server.disk;

import static dev.holdfast.server.disk.Damage.noise;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.host.folder.FolderRefusedException;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.release.Build;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.LogRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  private static final byte[] KEY = {7};
  private static final byte[] VALUE = noise(1, 5_000);

  @TempDir Path data;
  private long disk;

  @BeforeEach
  void saveAValue() throws IOException {
    try (var run = new Run(data, 1)) {
      assertThat(run.found).isEqualTo(FoundDisk.empty());
      disk = run.folder.disk();
      run.apply(3, new Changes().put(KEY, VALUE), 10);
      run.checkpoint();
    }
  }

  @Test
  void aFolderComesBackAsTheSameDisk() throws IOException {
    assertSameDisk();
  }

  /** The keys are those of one object's life, before the release of format 6 and in it. */
  @ParameterizedTest(name = "only in the log: {0}")
  @ValueSource(booleans = {false, true})
  void rowsFromBeforeTheReleaseOfFormatSixAreRefused(boolean isOnlyLogged) throws IOException {
    saveAndJudge("088f2b6ca319587b38057468696e6701780000", isOnlyLogged, 2);

    assertThatThrownBy(() -> saveAndJudge("088f2b6ca319587b38057468696e67017800", isOnlyLogged, 3))
        .isInstanceOf(FolderRefusedException.class)
        .hasMessageContaining("0.1.0 before that was released");
  }

  private void saveAndJudge(String key, boolean isOnlyLogged, long number) throws IOException {
    Changes put = new Changes().put(HexFormat.of().parseHex(key), VALUE);
    try (var run = new Run(data, number)) {
      if (!isOnlyLogged) {
        run.apply(3, put, 10 + number);
      }
      run.checkpoint();
      if (isOnlyLogged) {
        run.write(new LogRecord.Appended(3, 10, List.of(new Entry(1, put.toBytes()))).encode());
      }
    }
    try (var folder = DataFolder.open(data, Run.CLUSTER, Run.NODE, Runnable::run, _ -> {})) {
      folder.requireReleasedLayout(folder.takeFound());
    }
  }

  @Test
  void aFolderOfAnotherClusterOrNodeIsRefusedAndLeftAlone() throws IOException {
    assertThatThrownBy(() -> open("cluster-b", Run.NODE))
        .isInstanceOf(FolderRefusedException.class)
        .hasMessageContaining("belongs to cluster cluster-a, but this is cluster cluster-b");
    assertThatThrownBy(() -> open(Run.CLUSTER, new NodeId("n2")))
        .isInstanceOf(FolderRefusedException.class)
        .hasMessageContaining("belongs to node n1, but this is node n2");
    assertSameDisk();
  }

  @Test
  void aFolderThatHasNoRoomToBeConvertedIsRefusedAndKeepsItsFormat() throws IOException {
    Path identity = revertToFirstFormat();
    // A size that needs no disk, in a file that the store takes no notice of.
    try (var filler = new RandomAccessFile(data.resolve("store/filler").toFile(), "rw")) {
      filler.setLength(
          (400 << 20)
              - Folders.bytesIn(data.resolve("store"))
              - Folders.bytesIn(data.resolve("wal")));
    }

    assertThatThrownBy(() -> openWithFreeMegabytes(1711))
        .isInstanceOf(FolderRefusedException.class)
        .hasMessageContaining("needs 1712 MB free on its disk, which has 1711 MB");
    assertThat(Files.readString(identity)).startsWith("holdfast data folder, format 1\n");

    openWithFreeMegabytes(1712);
    // A restart half way through has less room, and no way back.
    openWithFreeMegabytes(1);
  }

  private void openWithFreeMegabytes(long free) throws IOException {
    try (var folder =
        DataFolder.open(data, Run.CLUSTER, Run.NODE, () -> free << 20, Runnable::run, _ -> {})) {
      assertThat(folder.disk()).isEqualTo(disk);
    }
  }

  private Path revertToFirstFormat() throws IOException {
    Path identity = data.resolve("identity");
    String first =
        "holdfast data folder, format 1\ncluster %s\nnode %s\ndisk %016x\n"
            .formatted(Run.CLUSTER, Run.NODE, disk);
    return Files.writeString(identity, first + DiskIdentity.checksumLine(first.getBytes(UTF_8)));
  }

  @Test
  void aFolderOfTheFirstFormatIsReadAndThenShutToTheBuildsThatWroteIt() throws IOException {
    Path identity = revertToFirstFormat();

    assertSameDisk();

    assertThat(Files.readString(identity)).startsWith("holdfast data folder, format 6\n");
    assertSameDisk();
  }

  @Test
  void aFolderOfANewerFormatIsRefused() throws IOException {
    int format = Build.CURRENT.formats().newest() + 1;
    String newer = "holdfast data folder, format " + format + "\n";
    Files.writeString(
        data.resolve("identity"), newer + DiskIdentity.checksumLine(newer.getBytes(UTF_8)));

    assertThatThrownBy(() -> open(Run.CLUSTER, Run.NODE))
        .isInstanceOf(FolderRefusedException.class)
        .hasMessageContaining("format " + format);
  }

  @Test
  void aFlippedBitInTheClustersNameMakesANewDiskAndNotAForeignOne() throws IOException {
    Path identity = data.resolve("identity");
    Damage.flip(identity, Files.readString(identity).indexOf(Run.CLUSTER), 0);

    assertNewDisk();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "store", "store/CURRENT"})
  void aFolderThatLacksAPartIsANewDisk(String part) throws IOException {
    Folders.deleteTree(data.resolve(part));

    assertNewDisk();
  }

  @Test
  void aStoreFromAnotherDiskIsNotUsed(@TempDir Path other) throws IOException {
    new Run(other, 1).checkpoint().close();
    Folders.deleteTree(data.resolve("store"));
    Damage.copy(other.resolve("store"), data.resolve("store"));

    assertNewDisk();
  }

  @Test
  void aCorruptStoreIsSetAsideAndOnlyTheLastIsKept() throws IOException {
    Damage.flip(newestTable(), 2_000, 0);
    assertNewDisk();
    assertThat(Damage.files(data.resolve("set-aside"), ".sst")).hasSize(2);

    Files.delete(data.resolve("store/CURRENT"));
    assertNewDisk();
    assertThat(Damage.files(data.resolve("set-aside"), ".sst")).hasSize(1);
  }

  @Test
  void corruptionMetByAReadStopsTheNodeAndTheNextStartIsANewDisk() throws Exception {
    try (var run = new Run(data, 2)) {
      awaitFirstScan(run);
      run.apply(4, new Changes().put(KEY, VALUE), 1);
      run.checkpoint();
      Path table = newestTable();
      Damage.flip(table, 2_000, 0);

      assertThatThrownBy(() -> run.folder.store().get(4, KEY))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(run.stopped.get(10, SECONDS)).hasMessageContaining("checksum");
      // Mended, so that only the note that this run leaves can condemn the store.
      Damage.flip(table, 2_000, 0);
    }

    assertNewDisk();
  }

  @Test
  void corruptionMetByACompactionStopsEvenAnIdleNode() throws Exception {
    try (var run = new Run(data, 2)) {
      awaitFirstScan(run);
      Damage.flip(newestTable(), 2_000, 0);
      for (int table = 1; table <= 3; table++) {
        run.apply(3, new Changes().put(KEY, VALUE), 10 + table);
        run.checkpoint();
      }
      // The fourth new table starts a compaction into the old one, and nothing is asked after it.
      run.apply(3, new Changes().put(KEY, VALUE), 14);
      run.folder.store().checkpoint(new Checkpoint(2, 0), () -> {});

      assertThat(run.stopped.get(30, SECONDS)).hasMessageContaining("checksum");
    }

    assertNewDisk();
  }

  @Test
  void aStoreThatFailsToOpenOnAFullDiskIsNotGivenUp() throws IOException {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.exists(full));
    Files.createSymbolicLink(data.resolve("store/probe"), full);
    Path current = data.resolve("store/CURRENT");
    Path hidden = Files.move(current, data.resolve("CURRENT"));

    assertThatThrownBy(() -> open(Run.CLUSTER, Run.NODE)).isInstanceOf(IOException.class);

    Files.move(hidden, current);
    assertSameDisk();
  }

  private void open(String cluster, NodeId node) throws IOException {
    DataFolder.open(data, cluster, node, Runnable::run, _ -> {}).close();
  }

  /** A store reads its tables as it starts, and must not be the one to meet a test's damage. */
  private static void awaitFirstScan(Run run) {
    Awaitility.await()
        .atMost(60, SECONDS)
        .untilAsserted(() ->
            assertThat(run.folder.store())
                .extracting("database.prefixes.isComplete")
                .isEqualTo(true));
  }

  private Path newestTable() throws IOException {
    return Damage.files(data.resolve("store"), ".sst").getLast();
  }

  private void assertSameDisk() throws IOException {
    try (var run = new Run(data, 9)) {
      assertThat(run.folder.disk()).isEqualTo(disk);
      assertThat(run.found.applied()).isEqualTo(Map.of(3, new LogPoint(1, 10)));
      assertThat(run.folder.store().get(3, KEY)).isEqualTo(VALUE);
    }
  }

  private void assertNewDisk() throws IOException {
    try (var run = new Run(data, 9)) {
      assertThat(run.folder.disk()).isNotEqualTo(disk);
      assertThat(run.found).isEqualTo(FoundDisk.empty());
      assertThat(run.folder.store().get(3, KEY)).isNull();
      disk = run.folder.disk();
    }
  }
}
