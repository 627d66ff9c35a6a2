package dev.holdfast.simulator;

import static dev.holdfast.runtime.state.Layout.UNSENT;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.runtime.backup.upload.ContinuousBackup;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * What is not uploaded yet outlasts all that a shard does, and its owners vouch only for what is
 * so.
 */
class BackupBacklogStoriesTest extends BackupStory {
  private static final BackupSettings USUAL = BackupSettings.keeping(DAY_MILLIS);

  @Test
  void aPowerCutOfAllNodesLeavesNoMomentOut() throws IOException {
    start(Layout.ordinary(4), USUAL);
    long from = cluster.wallMillis();
    write(seconds(2));
    setAll(Trouble.AWAY);
    write(seconds(3));
    cluster.machines().forEach(Machine::cutPower);
    scheduler.runFor(seconds(1));
    cluster.machines().forEach(Machine::start);
    write(seconds(4));
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(8));

    assertNoGapSince(from);
    assertHasAll();
    assertThat(filesIn(Base.FOLDER)).isEmpty();
  }

  @Test
  void norDoNewDisksForEveryNodeInTurn() throws IOException {
    start(Layout.ordinary(2), USUAL);
    long from = cluster.wallMillis();
    write(seconds(1));
    setAll(Trouble.AWAY);
    for (Machine machine : cluster.machines()) {
      write(seconds(1));
      machine.kill();
      machine.wipeDisk();
      machine.start();
      scheduler.runFor(seconds(2));
      assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
    }
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(8));

    assertNoGapSince(from);
    assertHasAll();
  }

  @Test
  void uploadedEntriesLeaveEveryStoreAndAreInNoBase() throws IOException {
    start(Layout.ordinary(2), new BackupSettings(DAY_MILLIS, millis(500), 8 << 10, 4 << 10, 2_000));
    write(seconds(5));
    assertThat(unsentRows()).isPositive();
    scheduler.runFor(seconds(15));

    assertThat(unsentRows()).isZero();
    assertThat(filesIn(Base.FOLDER)).isNotEmpty();
    for (int shard = 0; shard < 2; shard++) {
      assertThat(newest().stateOf(shard).firstKeyFrom(UNSENT.bytes())).isNull();
    }
  }

  @Test
  void theBacklogStaysWithinItsBoundThroughRestarts() {
    start(Layout.ordinary(2), USUAL.withBacklog(50_000));
    setAll(Trouble.AWAY);
    for (int round = 0; round < 12; round++) {
      write(millis(400));
      cluster.machines().forEach(Machine::kill);
      cluster.machines().forEach(Machine::start);
      scheduler.runFor(seconds(3));

      assertThat(unsentBytes(cluster.nodes().getFirst())).isLessThan(2 * 50_000);
    }
  }

  @Test
  void aBackupThatIsBehindFillsItsFiles() throws IOException {
    int fileBytes = 64 << 10;
    Layout usual = Layout.ordinary(1);
    start(
        Tuning.with(
            usual,
            "settings",
            Tuning.with(
                Tuning.withBounds(usual.settings(), 32 << 10, 1 << 30), "batchBytes", 1 << 10)),
        new BackupSettings(DAY_MILLIS, millis(500), fileBytes, 1 << 30, 60_000));
    setAll(Trouble.AWAY);
    write(seconds(14));
    long backlog = unsentBytes(cluster.nodes().getFirst());
    int before = filesIn(LogName.FOLDER + "/" + ownerOf("m0").id()).size();
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(10));

    assertHasAll();
    assertThat(backlog).isGreaterThan(8L * fileBytes);
    assertThat(filesIn(LogName.FOLDER + "/" + ownerOf("m0").id()).size() - before)
        .isLessThan((int) (2 * backlog / fileBytes) + 10);
  }

  @Test
  void anUpgradeLeavesNoMomentOutAndThenNeitherDoesAKillOfAllNodes() throws IOException {
    format = 11;
    start(Layout.ordinary(8), USUAL);
    long from = cluster.wallMillis();
    write(seconds(2));
    assertThat(unsentRows()).isZero();
    clients.arrive();
    scheduler.runFor(millis(700));
    cluster.useFormat(12);
    scheduler.runFor(seconds(7));
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(3));
    clients.leave();
    scheduler.runFor(seconds(8));

    assertNoGapSince(from);
    assertHasAll();
  }

  /** The owner that wakes uploads before any of its successors can. */
  @Test
  void anOwnerThatWasPausedVouchesForNoneOfThatTime() throws IOException {
    start(Layout.ordinary(3), USUAL);
    write(seconds(1));
    scheduler.runFor(millis(1200));
    Machine deposed = ownerOf("m0");
    Runnable wake = deposed.pause();
    cluster.network().intercept(frame -> frame.to().equals(deposed.id()));
    cluster.coordinator().cutOff(deposed.id());
    setAll(Trouble.AWAY);
    scheduler.runFor(seconds(3));
    assertThat(ownerOf("m0")).isNotSameAs(deposed);
    long during = cluster.wallMillis();
    site.set(deposed.id(), Trouble.NONE);
    wake.run();
    scheduler.runFor(seconds(1));

    var shard = new Moments(site.bucket().open().orElseThrow(), List.of(shardOf("m0")));
    assertThat(shard.newest(cluster.wallMillis()).millis())
        .as("the newest moment")
        .isLessThan(during - 2_000);
  }

  /** No node hears another's time, and the successor cannot reach the bucket. */
  @Test
  void aSuccessorWhoseClockIsBehindSendsNoEffectIntoAnEarlierMoment() throws IOException {
    start(Layout.ordinary(2), USUAL);
    Machine fast = cluster.candidateOf(0).orElseThrow();
    Machine receiver = cluster.candidateOf(1).orElseThrow();
    Machine successor =
        cluster.machines().stream()
            .filter(it -> it != fast && it != receiver)
            .findFirst()
            .orElseThrow();
    // One clock alone moves no time, so all are fast, and one node never learns of the correction.
    cluster.machines().forEach(it -> clocks.set(it, 4_900));
    scheduler.runFor(seconds(6));
    cluster
        .network()
        .intercept(frame ->
            frame.bytes()[0] == ContinuousBackup.PROTOCOL
                && List.of(frame.from().node(), frame.to()).contains(fast.id()));
    List.of(receiver, successor).forEach(it -> clocks.set(it, 0));
    scheduler.runFor(seconds(12));
    cluster.network().intercept(frame -> frame.bytes()[0] == ContinuousBackup.PROTOCOL);
    scheduler.runUntil(
        () ->
            (cluster.wallMillis() + 4_900) % 5_000 > 1_000
                && (cluster.wallMillis() + 4_900) % 5_000 < 1_500,
        seconds(6));
    site.set(successor.id(), Trouble.AWAY);
    site.set(fast.id(), Trouble.AWAY);
    fast.node().orElseThrow().post(node -> node.replicator().handOver(0, successor.id()));
    scheduler.runFor(millis(200));
    assertThat(cluster.candidateOf(0)).contains(successor);
    fast.kill();
    long began = cluster.wallMillis();
    write(seconds(2));
    scheduler.runFor(seconds(1));

    assertThat(newest().millis()).isLessThan(began + 1_000);
  }

  /** The put that failed arrives seconds later, and must not take the place of a later file. */
  @Test
  void anIdleClustersNewestMomentNeverGoesBack() throws IOException {
    start(Layout.ordinary(3), new BackupSettings(DAY_MILLIS, millis(30), 1 << 20, 1 << 20, 60_000));
    setAll(Trouble.FLAKY);
    long reached = 0;
    for (int look = 0; look < 600; look++) {
      scheduler.runFor(millis(50));
      long newest = moments().newest(cluster.wallMillis()).millis();

      assertThat(newest).isGreaterThanOrEqualTo(reached);
      reached = newest;
    }
  }

  private long unsentRows() {
    long[] rows = {0};
    cluster.nodes().forEach(node -> forEachUnsent(node, _ -> rows[0]++));
    return rows[0];
  }

  private long unsentBytes(NodeProcess node) {
    long[] bytes = {0};
    forEachUnsent(node, entry -> bytes[0] += entry.length);
    return bytes[0];
  }

  private void forEachUnsent(NodeProcess node, Consumer<byte[]> visitor) {
    for (int shard = 0; shard < cluster.layout().shards(); shard++) {
      node.store()
          .reader()
          .scan(
              shard,
              UNSENT.bytes(),
              UNSENT.end().bytes(),
              (_, entry) -> {
                visitor.accept(entry);
                return true;
              });
    }
  }
}
