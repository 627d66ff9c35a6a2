package dev.holdfast.coordinator.ensemble;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryUntilElapsed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule D6, against real ZooKeeper servers. */
@Timeout(180)
class EnsembleMemberTest {
  @TempDir Path folder;
  private TestEnsemble ensemble;

  @AfterEach
  void stop() throws InterruptedException {
    ensemble.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aBareMajorityWhoseDisksAreCurrentRestartsByItself(int size) throws Exception {
    ensemble = new TestEnsemble(folder, size);
    write("claim");
    ensemble.close();

    for (int id = 1; id <= size / 2 + 1; id++) {
      ensemble.start(id);
    }

    assertThat(written()).containsExactly("claim");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rolled back", "wiped", "damaged"})
  void aBadDiskAndALaggingMemberWaitForTheOneThatHasTheWrite(String fate) throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    ensemble.stop(3);
    write("early");
    // Taken while it runs, so that only the mark's last moves can tell the two disks apart.
    ensemble.backUp(2);
    write("late");
    ensemble.stop(1, 2);
    switch (fate) {
      case "rolled back" -> ensemble.restore(2);
      case "wiped" -> ensemble.wipe(2);
      default -> damage(2);
    }

    ensemble.start(2, 3);
    assertNoQuorumForms();
    ensemble.start(1);

    ensemble.awaitServing();
    ensemble.stop(1);
    assertThat(written()).containsExactlyInAnyOrder("early", "late");
  }

  @Test
  void anOldDiskThatComesBackWithACopyOfItsMarkIsStillInDoubt() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    ensemble.stop(3);
    write("early");
    Path mark = Folders.list(ensemble.runFolder(2)).getFirst();
    Path copy = Files.copy(mark, mark.resolveSibling("copy"));
    ensemble.backUp(2);
    write("late");
    ensemble.stop(1, 2);
    ensemble.restore(2);
    Files.move(copy, mark, StandardCopyOption.REPLACE_EXISTING);

    ensemble.start(2, 3);

    assertNoQuorumForms();
  }

  @Test
  void andAlsoIfTheCopyIsWrittenOverTheMarksOwnFile() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    ensemble.stop(3);
    write("early");
    Path mark = Folders.list(ensemble.runFolder(2)).getFirst();
    byte[] copy = Files.readAllBytes(mark);
    ensemble.backUp(2);
    write("late");
    ensemble.stop(1, 2);
    ensemble.restore(2);
    Files.write(mark, copy);

    ensemble.start(2, 3);
    assertNoQuorumForms();
    ensemble.start(1);

    ensemble.awaitServing();
    assertThat(written()).containsExactlyInAnyOrder("early", "late");
  }

  @Test
  void aDoubtedMemberIsFilledByTheQuorumAndIsThenTrusted() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    ensemble.stop(1);
    ensemble.wipe(1);
    write("claim");

    ensemble.start(1);
    ensemble.awaitServing();
    ensemble.close();
    ensemble.start(1, 2);

    assertThat(written()).containsExactly("claim");
  }

  @Test
  void afterAPowerCutTheyWaitForAllAndStartFromTheNewest() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    ensemble.stop(3);
    write("early");
    ensemble.backUp(2);
    write("late");
    ensemble.stop(1, 2);
    ensemble.restore(2);
    ensemble.reboot(1, 2, 3);

    ensemble.start(2, 3);
    assertNoQuorumForms();
    ensemble.start(1);

    ensemble.awaitServing();
    assertThat(written()).containsExactlyInAnyOrder("early", "late");
  }

  @Test
  void aLoneMemberKeepsItsDataThroughAReboot() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    write("claim");
    ensemble.stop(1);
    ensemble.reboot(1);

    ensemble.start(1);

    assertThat(written()).containsExactly("claim");
  }

  @Test
  void anOperatorCanSayThatAMemberWillNotReturn() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    write("claim");
    ensemble.close();
    ensemble.reboot(1, 2);

    ensemble.startPresumingLost(1, Set.of(3));
    ensemble.startPresumingLost(2, Set.of(3));

    assertThat(written()).containsExactly("claim");
  }

  @Test
  void damagedDataIsNeverMistakenForANewEnsemble() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    write("claim");
    ensemble.stop(1);
    damage(1);

    ensemble.start(1);

    assertThat(ensemble.failureOf(1)).hasMessageContaining("undamaged copy");
  }

  @Test
  void aLoneMemberWhoseDiskWentBackRefusesEachTimeUntilItIsEmptied() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    rollBack(1);

    for (int attempt = 0; attempt < 2; attempt++) {
      ensemble.start(1);
      assertThatThrownBy(ensemble::awaitServing)
          .cause()
          .hasMessageContaining("rebuild-coordinator");
      ensemble.stop(1);
    }

    ensemble.wipe(1);
    ensemble.start(1);
    ensemble.awaitServing();
  }

  @Test
  void aWholeEnsembleWhoseDisksWentBackFormsNoQuorumUntilItIsEmptied() throws Exception {
    ensemble = new TestEnsemble(folder, 3);
    rollBack(1, 2, 3);

    ensemble.start(1, 2, 3);
    assertNoQuorumForms();

    ensemble.close();
    for (int id = 1; id <= 3; id++) {
      ensemble.wipe(id);
    }
    ensemble.start(1, 2, 3);
    ensemble.awaitServing();
  }

  @Test
  void aMemberHaltsAtTheFirstWriteThatFails() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    Path files = ensemble.data(1).resolve("current/version-2");
    Path away = Files.move(files, folder.resolve("away"));
    // It is back before ZooKeeper hears of the failure, as the test's process must go on.
    var mended = ensemble.halted.thenApply(_ -> away.toFile().renameTo(files.toFile()));

    try (var _ = connect()) {
      assertThat(mended.get(60, TimeUnit.SECONDS)).isTrue();
    }
    assertThat(ensemble.halted.get()).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"the end of an epoch", "the start of an epoch"})
  void aLogWithAHoleIsDamagedThoughItEndsWhereItShould(String missing) throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    write("early");
    ensemble.stop(1);
    Path older = logs().getLast();
    ensemble.start(1);
    write("late");
    ensemble.stop(1);
    var copy = new MemberData(ensemble.data(1).resolve("current"));
    assertThat(copy.inspect()).isNotEqualTo(Position.NONE);

    if (missing.equals("the end of an epoch")) {
      dropTransactions(older, 1, Integer.MAX_VALUE);
    } else {
      dropTransactions(logs().getLast(), 0, 1);
    }
    // With a snapshot from after the hole, nothing would be missing.
    try (var files = Files.list(older.getParent())) {
      for (Path file : files.filter(it -> it.toString().matches(".*snapshot\\...+")).toList()) {
        Files.delete(file);
      }
    }

    assertThat(copy.inspect()).isEqualTo(Position.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWriteThatAPowerCutToreOnEveryMemberIsCutOff(int size) throws Exception {
    ensemble = new TestEnsemble(folder, size);
    write("claim");
    ensemble.close();

    for (int id = 1; id <= size; id++) {
      ensemble.reboot(id);
      if (!logs(id).isEmpty()) { // One of three may lag.
        appendTornRecord(logs(id).getLast());
      }
      ensemble.start(id);
    }

    ensemble.awaitServing();
    assertThat(written()).containsExactly("claim");
  }

  @Test
  void soIsANewFileOfTheLogWhoseFirstPageMissedTheDisk() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    write("claim");
    ensemble.stop(1);
    ensemble.reboot(1);
    long next = new MemberData(ensemble.data(1).resolve("current")).inspect().zxid() + 1;
    Files.write(logs().getLast().resolveSibling("log." + Long.toHexString(next)), new byte[8192]);

    ensemble.start(1);

    ensemble.awaitServing();
    assertThat(written()).containsExactly("claim");
  }

  @Test
  void damageToAWriteThatWasSyncedIsNotTakenForATearAfterAReboot() throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    write("claim");
    ensemble.stop(1);
    ensemble.reboot(1);
    Path log = logs().getLast();
    String damaged = Files.readString(log, ISO_8859_1).replace("claim", "\0".repeat(5));
    Files.writeString(log, damaged, ISO_8859_1);

    ensemble.start(1);

    assertThat(ensemble.failureOf(1)).hasMessageContaining("undamaged copy");
    assertThat(log).hasSize(damaged.length());
  }

  @Test
  void theNameOfEachNewFileIsSyncedBeforeTheMarkMoves() throws Exception {
    Path recorded = folder.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ensemble = new TestEnsemble(folder, 1);
      write("claim");
      ensemble.stop(1);
      recording.dump(recorded);
    }

    List<String> synced =
        RecordingFile.readAllEvents(recorded).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path")))
            .filter(path -> path.startsWith(folder))
            .map(path -> path.getFileName().toString())
            .toList();
    // Two files of epochs come first, whose own syncs the recorder does not see.
    assertThat(String.join(" ", synced))
        .contains("version-2 synced version-2 synced log.100000001 version-2 synced");
  }

  /** Its checksum, its length and its end mark have reached the disk, and nothing between them. */
  private static void appendTornRecord(Path log) throws IOException {
    var bytes = ByteBuffer.wrap(Files.readAllBytes(log));
    int at = 16;
    while (bytes.getInt(at + Long.BYTES) > 0) {
      at += Long.BYTES + Integer.BYTES + bytes.getInt(at + Long.BYTES) + 1;
    }
    bytes.position(at).putLong(12345).putInt(8192).put(new byte[8192]).put((byte) 'B');
    Files.write(log, bytes.array());
  }

  private List<Path> logs() throws IOException {
    return logs(1);
  }

  private List<Path> logs(int id) throws IOException {
    try (var files = Files.list(ensemble.data(id).resolve("current/version-2"))) {
      return files.filter(it -> it.getFileName().toString().startsWith("log.")).sorted().toList();
    }
  }

  /** After a header of 16 bytes, each has a checksum, a length, its bytes and an end mark. */
  private static void dropTransactions(Path log, int from, int to) throws IOException {
    var in = ByteBuffer.wrap(Files.readAllBytes(log));
    try (var out = Files.newOutputStream(log)) {
      int at = 16;
      out.write(in.array(), 0, at);
      for (int i = 0; in.getInt(at + Long.BYTES) > 0; i++) {
        int length = Long.BYTES + Integer.BYTES + in.getInt(at + Long.BYTES) + 1;
        if (i < from || i >= to) {
          out.write(in.array(), at, length);
        }
        at += length;
      }
    }
  }

  /** Stops these members, and gives them disks that lack a write. */
  private void rollBack(int... ids) throws Exception {
    write("early");
    for (int id : ids) {
      ensemble.backUp(id);
    }
    write("late");
    ensemble.close();
    for (int id : ids) {
      ensemble.restore(id);
    }
  }

  private void assertNoQuorumForms() {
    await()
        .during(Duration.ofSeconds(3))
        .pollInSameThread()
        .untilAsserted(() -> assertThat(ensemble.isAnyServing()).isFalse());
  }

  private void damage(int id) throws Exception {
    try (var files = Files.list(ensemble.data(id).resolve("current/version-2"))) {
      for (Path file : files.filter(path -> path.toString().contains("snapshot")).toList()) {
        Files.writeString(file, "not a snapshot");
      }
    }
  }

  private void write(String name) throws Exception {
    try (var client = connect()) {
      client.create().idempotent().creatingParentsIfNeeded().forPath("/test/" + name);
    }
  }

  private List<String> written() throws Exception {
    try (var client = connect()) {
      client.setData().forPath("/test");
      return client.getChildren().forPath("/test");
    }
  }

  private CuratorFramework connect() {
    var client =
        CuratorFrameworkFactory.newClient(
            ensemble.connectString(), new RetryUntilElapsed(60_000, 50));
    client.start();
    return client;
  }
}
