package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.backup.RestoreAudit;
import dev.holdfast.simulator.backup.Restored;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** What a continuous backup costs, and how it gets over each kind of trouble. */
class BackupStoriesTest extends BackupStory {
  @Test
  void aSiteThatBurnsLosesUnderASecond() throws IOException {
    start(Layout.ordinary(8), BackupSettings.keeping(DAY_MILLIS));
    write(seconds(5));
    clients.arrive();
    scheduler.runFor(millis(1300));
    cluster.machines().forEach(Machine::destroy);

    assertThat(cluster.wallMillis() - newest().millis()).isLessThan(1_000);
  }

  @Test
  void anIdleClusterAddsNoFilesAndWritesOneForEachNodeEveryFewSeconds() throws IOException {
    start(Layout.ordinary(64), BackupSettings.keeping(DAY_MILLIS));
    write(seconds(2));
    scheduler.runFor(seconds(20));
    Set<String> files = Set.copyOf(site.bucket().files().keySet());
    long writes = site.bucket().writes();
    long entries = entriesWritten();

    scheduler.runFor(seconds(60));

    assertThat(site.bucket().files().keySet()).isEqualTo(files);
    assertThat(site.bucket().writes() - writes).isBetween(30L, 3 * 13L);
    assertThat(entriesWritten()).isEqualTo(entries);
    assertThat(cluster.wallMillis() - newest().millis()).isLessThan(6_000);
  }

  @Test
  void restartsInTurnCopyNoShardAndLeaveNoMomentOut() throws IOException {
    start(Layout.ordinary(16), BackupSettings.keeping(DAY_MILLIS));
    long from = cluster.wallMillis();
    clients.arrive();
    for (Machine machine : cluster.machines()) {
      scheduler.runFor(seconds(8));
      machine.node().orElseThrow().post(node -> node.replicator().handOverAll());
      scheduler.runFor(seconds(1));
      machine.kill();
      scheduler.runFor(seconds(2));
      machine.start();
    }
    clients.leave();
    scheduler.runFor(seconds(10));

    assertThat(site.bucket().files().keySet()).noneMatch(name -> name.startsWith(Base.FOLDER));
    for (long moment = from; moment < cluster.wallMillis() - 6_000; moment += 700) {
      audit.check(new Restored(moments().at(moment)));
    }
    assertHasAll();
  }

  @Test
  void aBucketThatIsAwayStopsNoWriteAndIsCaughtUpWithByNewBases() throws IOException {
    Layout usual = Layout.ordinary(4);
    start(
        Tuning.with(usual, "settings", Tuning.withBounds(usual.settings(), 1 << 20, 20_000)),
        BackupSettings.keeping(DAY_MILLIS).withBacklog(20_000));
    write(seconds(2));
    setAll(Trouble.AWAY);
    long lastBefore = mail.lastSerial();
    long during = cluster.wallMillis() + 10_000;
    write(seconds(20));

    assertThat(mail.lastSerial() - lastBefore).isGreaterThan(2_000);
    assertThat(standings())
        .allMatch(it -> it.lagMillis() > 19_000 && it.failure().contains("away"));
    assertThat(cluster.nodes()).allMatch(it -> it.archive().blockCount() < 20);
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(5));
    assertHasAll();
    assertThat(standings()).allMatch(it -> it.lagMillis() < 6_000 && it.failure().isEmpty());
    assertThatThrownBy(() -> moments().at(during)).hasMessageContaining("had no base yet");
  }

  @Test
  void aShortOutageLeavesNoMomentOut() throws IOException {
    start(Layout.ordinary(4), BackupSettings.keeping(DAY_MILLIS));
    setAll(Trouble.AWAY);
    long during = cluster.wallMillis() + 5_000;
    write(seconds(4));
    cluster.machines().getFirst().kill();
    write(seconds(6));
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(5));

    audit.check(new Restored(moments().at(during)));
    assertHasAll();
  }

  @Test
  void anEmptiedBucketIsFilledAgainWhicheverNodeFindsIt() throws IOException {
    start(Layout.ordinary(4), BackupSettings.keeping(DAY_MILLIS));
    write(seconds(3));
    scheduler.runFor(seconds(10));

    for (Machine first : cluster.machines()) {
      setAll(Trouble.AWAY);
      site.bucket().files().clear();
      site.set(first.id(), Trouble.NONE);
      scheduler.runFor(seconds(12));
      setAll(Trouble.NONE);
      scheduler.runFor(seconds(15));

      assertHasAll();
    }
  }

  @Test
  void whatIsOlderThanTheRetentionGoesAndAllSinceStays() throws IOException {
    start(Layout.ordinary(8), new BackupSettings(8_000, millis(200), 1 << 20, 1 << 20, 60_000));
    long early = cluster.wallMillis() + 1_000;
    write(seconds(20));
    int files = site.bucket().files().size();
    write(seconds(20));

    assertThat(site.bucket().files().size()).isLessThan(files * 5 / 4);
    assertThatThrownBy(() -> moments().at(early)).hasMessageContaining("retention");
    for (long age = 1_000; age < 8_000; age += 500) {
      audit.check(new Restored(moments().at(cluster.wallMillis() - age)));
    }
    scheduler.runFor(seconds(40));
    assertHasAll();
  }

  @Test
  void theLastMomentOutlivesTheRetentionWhileOneNodeCannotUpload() throws IOException {
    start(Layout.ordinary(8), new BackupSettings(4_000, millis(200), 1 << 20, 1 << 20, 60_000));
    write(seconds(10));
    Machine pruner = cluster.candidateOf(0).orElseThrow();
    site.set(
        cluster.machines().stream().filter(it -> it != pruner).findFirst().orElseThrow().id(),
        Trouble.AWAY);
    long failedAt = cluster.wallMillis();
    write(seconds(20));

    assertThat(newest().millis()).isBetween(failedAt - 1_000, failedAt);
  }

  @Test
  void withAnyFileMissingOrChangedARestoreIsRightOrNamesAMomentThatIs() throws IOException {
    start(Layout.ordinary(3), new BackupSettings(DAY_MILLIS, millis(500), 8 << 10, 4 << 10, 2_000));
    write(seconds(6));
    long wanted = newest().millis();
    NavigableMap<String, byte[]> files = site.bucket().files();
    int refusals = 0;
    for (String name : files.keySet().stream().filter(it -> !it.equals(Marker.NAME)).toList()) {
      byte[] whole = files.get(name);
      byte[] flipped = whole.clone();
      flipped[dice.below(whole.length)] ^= 1;
      for (byte[] damaged : Arrays.asList(null, flipped, Arrays.copyOf(whole, whole.length / 2))) {

        files.compute(name, (_, _) -> damaged);
        try {
          audit.check(restoreDespiteDamage(wanted));
        } catch (NoSuchMomentException refusal) {
          refusals++;
          if (refusal.newestMillis().isPresent()) {
            long named = refusal.newestMillis().getAsLong();
            assertThat(refusal).hasMessageEndingWith(Moments.textOf(named));
            audit.check(restoreDespiteDamage(named));
          }
        }
      }
      files.put(name, whole);
    }

    assertThat(refusals).isGreaterThan(10);
  }

  @Test
  void theNewestMomentIsNotSilentlyAnOlderOneWhenAFileIsMissing() throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(DAY_MILLIS));
    write(seconds(6));
    List<String> run =
        site.bucket()
            .list(LogName.FOLDER + "/" + site.bucket().folders(LogName.FOLDER).getFirst(), "");

    site.bucket().files().remove(run.get(run.size() / 2));

    assertThatThrownBy(this::newest)
        .hasMessageContainingAll(
            "the file after " + run.get(run.size() / 2 - 1),
            "The newest moment that can be restored is");
  }

  @Test
  void norIsItWhenTheLastFilesOfARunThatHasEndedAreMissing() throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(DAY_MILLIS));
    Machine owner = cluster.candidateOf(shardOf("m0")).orElseThrow();
    write(seconds(15));
    scheduler.runFor(seconds(8));
    owner.kill();
    write(seconds(5));
    String ended =
        site.bucket().folders(LogName.FOLDER).stream()
            .filter(it -> it.startsWith(owner.id() + "-"))
            .findFirst()
            .orElseThrow();
    List<String> run = site.bucket().list(LogName.FOLDER + "/" + ended, "");

    site.bucket().delete(run.subList(run.size() / 2, run.size()));

    assertThatThrownBy(this::newest)
        .hasMessageContainingAll("files are gone", "The newest moment that can be restored is");
  }

  /** The old owner goes on vouching for a shard whose new owner cannot reach the bucket. */
  @Test
  void aDeposedOwnerCannotHideItsSuccessorsWrites() throws IOException {
    start(Layout.ordinary(3), new BackupSettings(DAY_MILLIS, millis(50), 1 << 20, 1 << 20, 60_000));
    scheduler.runFor(seconds(2));
    Machine deposed = cluster.candidateOf(shardOf("m0")).orElseThrow();
    Runnable wake = deposed.pause();
    cluster.machines().stream()
        .filter(it -> it != deposed)
        .forEach(it -> site.set(it.id(), Trouble.AWAY));
    write(seconds(3));
    wake.run();
    for (Machine machine : cluster.machines()) {
      site.set(machine.id(), Trouble.NONE);
      for (int look = 0; look < 20; look++) {
        scheduler.runFor(millis(20));
        audit.check(newest());
      }
    }
    scheduler.runFor(seconds(5));

    assertHasAll();
  }

  @Test
  void afterAnAcceptedLossBothHistoriesCanBeRestored() throws IOException {
    start(Layout.ordinary(2), BackupSettings.keeping(DAY_MILLIS), false);
    write(seconds(3));
    scheduler.runFor(seconds(8));
    long before = cluster.wallMillis() - 6_000;
    SortedMap<String, Mail.Contents> lost = live();
    cluster.machines().forEach(Machine::cutPower);
    cluster.machines().forEach(Machine::wipeDisk);
    scheduler.runFor(seconds(2));
    List<ReplicaId> disks = cluster.machines().stream().map(Machine::replica).toList();
    List.copyOf(cluster.coordinator().records())
        .forEach(it -> cluster.coordinator().overrule(it.acceptingLoss(disks, LogPoint.ORIGIN)));
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(3));
    write(seconds(2));
    scheduler.runFor(seconds(8));

    assertThat(RestoreAudit.mailboxesOf(new Restored(moments().at(before)))).isEqualTo(lost);
    assertThat(RestoreAudit.mailboxesOf(new Restored(moments().newest(cluster.wallMillis()))))
        .isEqualTo(live())
        .isNotEqualTo(lost);
  }

  @Test
  void aClockThatLeapsForAMomentDatesNothingInTheFuture() throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(DAY_MILLIS));
    cluster.machines().getFirst().setClockError(365 * DAY_MILLIS);
    write(seconds(3));
    cluster.machines().getFirst().setClockError(0);
    write(seconds(2));

    assertThat(newest().millis()).isBetween(cluster.wallMillis() - 1_000, cluster.wallMillis());
  }
}
