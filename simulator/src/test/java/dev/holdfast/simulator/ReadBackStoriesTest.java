package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.read.ReadBack;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.runtime.backup.upload.BackupStanding;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.backup.Restored;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes believe only what can be read back from the backup's place, and mend what cannot. */
class ReadBackStoriesTest extends BackupStory {
  private static final BackupSettings USUAL = BackupSettings.keeping(DAY_MILLIS);

  @Test
  void aLostFileShowsInTheLagAndIsHealedWithinAMinute() throws IOException {
    start(Layout.ordinary(4), USUAL);
    write(seconds(8));
    List<String> run = filesIn(LogName.FOLDER + "/" + ownerOf("m0").id());
    site.bucket().lose(run.get(run.size() / 2));
    assertThatThrownBy(this::newest).isInstanceOf(NoSuchMomentException.class);

    assertThat(scheduler.runUntil(() -> worstLagMillis() > 15_000, seconds(40))).isTrue();
    scheduler.runFor(seconds(15));
    assertHasAll();
    assertThat(worstLagMillis()).isLessThan(7_000);
  }

  @Test
  void soIsTheLostBaseOfAnIdleShardWhileNothingElseIsRemoved() throws IOException {
    start(Layout.ordinary(4), new BackupSettings(8_000, millis(200), 1 << 20, 1 << 20, 60_000));
    write(seconds(3));
    scheduler.runFor(seconds(7));
    filesIn(Base.FOLDER + "/" + shardOf("m0") + "/").forEach(site.bucket()::lose);
    assertThatThrownBy(this::newest).isInstanceOf(IOException.class);
    scheduler.runFor(seconds(30));

    assertHasAll();
  }

  @Test
  void aPlaceThatWasCopiedEarlierIsMadeWhole() throws IOException {
    start(Layout.ordinary(4), USUAL);
    write(seconds(2));
    Set<String> copied = Set.copyOf(filesIn(""));
    write(seconds(3));
    scheduler.runFor(seconds(7));
    cluster.machines().forEach(Machine::kill);
    filesIn("").stream().filter(it -> !copied.contains(it)).forEach(site.bucket()::lose);
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(20));

    assertHasAll();
  }

  @Test
  void theLagGrowsOnEveryNodeWhileAShardHasNoOwner() {
    start(Layout.ordinary(7).withShape(7, 3, 7), USUAL);
    write(seconds(2));
    cluster.coordinator().record(0).electors().forEach(it -> cluster.machine(it).kill());
    scheduler.runFor(seconds(25));

    assertThat(standings()).hasSize(4).allMatch(it -> it.lagMillis() >= 25_000);
  }

  @Test
  void restartsDoNotResetTheLag() {
    start(Layout.ordinary(4), USUAL);
    write(seconds(2));
    setAll(Trouble.AWAY);
    scheduler.runFor(seconds(30));
    for (Machine machine : cluster.machines()) {
      machine.kill();
      machine.start();
      scheduler.runFor(seconds(3));
    }
    assertThat(standings()).allMatch(it -> it.lagMillis() >= 39_000 && it.lagMillis() < 42_000);

    cluster.machines().forEach(Machine::cutPower);
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(10));
    assertThat(standings()).allMatch(it -> it.lagMillis() >= 49_000 && it.lagMillis() < 52_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAPowerCutAfterWhichNoShardOpens(boolean isPlaceBack) {
    start(Layout.ordinary(4), USUAL);
    write(seconds(2));
    setAll(Trouble.AWAY);
    write(seconds(8));
    cluster.machines().forEach(Machine::cutPower);
    scheduler.runFor(seconds(20));
    setAll(isPlaceBack ? Trouble.NONE : Trouble.AWAY);
    cluster.machines().getFirst().start();
    scheduler.runFor(seconds(5));

    assertThat(worstLagMillis()).isBetween(32_000L, 36_000L);
  }

  @Test
  void anotherNodeReadsOnWhenTheOneThatDidHasDied() {
    start(Layout.ordinary(4).withShape(5, 3, 4), USUAL);
    for (Machine machine : cluster.machines()) {
      machine.kill();
      write(seconds(6));
      assertThat(worstLagMillis()).isLessThan(3_000);
      machine.start();
      scheduler.runFor(seconds(3));
    }
  }

  @Test
  void aNodeWhoseMountIsMissingBeginsNoBackupOfItsOwnAndLeavesNoGap() throws IOException {
    start(Layout.ordinary(4), USUAL);
    long from = cluster.wallMillis();
    write(seconds(1));
    Machine odd = ownerOf("m0");
    site.set(odd.id(), Trouble.ELSEWHERE);
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(2));
    cluster.machines().stream()
        .filter(it -> it != odd)
        .forEach(it -> it.node().orElseThrow().post(node -> node.replicator().handOverAll()));
    write(seconds(20));

    assertThat(standings()).allMatch(it -> it.lagMillis() > 15_000);
    assertThat(standings()).anyMatch(it -> it.failure().contains("other nodes reach one"));
    site.set(odd.id(), Trouble.NONE);
    scheduler.runFor(seconds(8));
    assertNoGapSince(from);
  }

  @Test
  void norDoesOneWithANewDiskWhileNoNodeHasTheMount() throws IOException {
    start(Layout.ordinary(4), USUAL);
    long from = cluster.wallMillis();
    write(seconds(1));
    setAll(Trouble.ELSEWHERE);
    write(seconds(8));
    Machine odd = ownerOf("m0");
    odd.kill();
    odd.wipeDisk();
    odd.start();
    write(seconds(10));
    cluster.machines().forEach(Machine::cutPower);
    cluster.machines().forEach(Machine::start);
    write(seconds(10));
    List<BackupStanding> unmounted = standings();
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(8));

    assertNoGapSince(from);
    assertThat(unmounted).allMatch(it -> it.failure().contains("Mount it"));
  }

  @Test
  void momentsOutlastAPlaceThatWasSwappedForAWhile() throws IOException {
    start(Layout.ordinary(4), USUAL);
    write(seconds(20));
    long before = cluster.wallMillis() - 2_000;
    var kept = new TreeMap<>(site.bucket().files());
    site.bucket().files().clear();
    scheduler.runFor(seconds(20));
    assertHasAll();
    site.bucket().files().clear();
    site.bucket().files().putAll(kept);
    scheduler.runFor(seconds(20));

    assertHasAll();
    audit.check(new Restored(moments().at(before)));
  }

  @Test
  void theLossOfEveryNodesNewestFilesDoesNotPassForAnEarlierEnd() {
    start(Layout.ordinary(4), USUAL);
    write(seconds(5));
    Set<String> early = Set.copyOf(filesIn(LogName.FOLDER));
    write(seconds(30));
    cluster.machines().forEach(Machine::destroy);
    filesIn(LogName.FOLDER).stream().filter(it -> !early.contains(it)).forEach(site.bucket()::lose);

    assertThatThrownBy(this::newest)
        .hasMessageContainingAll("it once reached", "The newest moment that can be restored is");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesThatOfTheLastSecondsWithOrWithoutTheFileThatNamesThem(boolean losesReached) {
    start(Layout.ordinary(4), USUAL);
    write(seconds(5));
    Set<String> early = Set.copyOf(filesIn(LogName.FOLDER));
    write(seconds(2));
    cluster.machines().forEach(Machine::destroy);
    filesIn(LogName.FOLDER).stream().filter(it -> !early.contains(it)).forEach(site.bucket()::lose);
    if (losesReached) {
      site.bucket().lose(Reached.NAME);
    }

    assertThatThrownBy(this::newest)
        .hasMessageContainingAll("reached", "The newest moment that can be restored is");
  }

  @Test
  @KnownBug("the-loss-of-the-newest-files-went-unnoticed")
  void norDoesAWholePlaceThatWasPutBackToAnEarlierCopy() {
    start(Layout.ordinary(4), USUAL);
    write(seconds(5));
    var copy = new TreeMap<>(site.bucket().files());
    write(seconds(5));
    cluster.machines().forEach(Machine::destroy);
    site.bucket().files().clear();
    site.bucket().files().putAll(copy);

    assertThatThrownBy(this::newest).isInstanceOf(NoSuchMomentException.class);
  }

  @Test
  void aStaleBackupUnderTheMountPointCostsNoMoment() throws IOException {
    start(Layout.ordinary(3), USUAL);
    write(seconds(1));
    long sinceMillis = cluster.wallMillis();
    site.set(ownerOf("m0").id(), Trouble.STALE);
    write(seconds(4));
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(10));

    assertNoGapSince(sinceMillis);
  }

  @Test
  void aFullPlaceIsPrunedOnceTheRetentionIsShorter() throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(80_000));
    for (int i = 0; i < 14; i++) {
      write(millis(200));
      scheduler.runFor(seconds(5));
    }
    setAll(Trouble.FULL);
    site.use(BackupSettings.keeping(16_000));
    for (Machine machine : cluster.machines()) {
      machine.kill();
      machine.start();
      scheduler.runFor(seconds(8));
    }
    write(seconds(1));
    scheduler.runFor(seconds(20));

    assertHasAll();
  }

  /** No change that a base lacks is older than the retention until the place has long been full. */
  @Test
  void andOnceItsFilesHaveAgedWithNoNewOnes() throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(80_000));
    for (int i = 0; i < 14; i++) {
      write(millis(200));
      scheduler.runFor(seconds(5));
    }
    setAll(Trouble.FULL);
    write(seconds(1));
    scheduler.runFor(seconds(100));

    assertHasAll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNoOutageOfMostNodesOrOfThePlaceAgesThem(boolean isOfThePlace) throws IOException {
    start(Layout.ordinary(3), BackupSettings.keeping(80_000));
    write(seconds(2));
    long before = cluster.wallMillis();
    write(seconds(8));
    if (isOfThePlace) {
      setAll(Trouble.AWAY);
    } else {
      cluster.machines().subList(1, 3).forEach(Machine::kill);
    }
    scheduler.runFor(seconds(150));
    setAll(isOfThePlace ? Trouble.FULL : Trouble.NONE);
    scheduler.runFor(seconds(15));

    audit.check(new Restored(moments().at(before)));
  }

  @Test
  void noLogIsWrittenBeforeTheFileThatNamesItsEnd() throws IOException {
    start(Layout.ordinary(3), USUAL);
    cluster.machines().forEach(Machine::kill);
    site.bucket().files().clear();
    setAll(Trouble.CHOOSY);
    cluster.machines().forEach(Machine::start);
    write(seconds(8));
    assertThat(filesIn(LogName.FOLDER)).isEmpty();

    setAll(Trouble.NONE);
    scheduler.runFor(seconds(8));
    assertHasAll();
  }

  @Test
  void newsThatWasHeldUpDoesNotLowerTheLag() {
    start(Layout.ordinary(3), USUAL);
    restartOneAndHoldUpItsNews(seconds(4));

    assertThat(standings()).singleElement().matches(it -> it.lagMillis() >= 4_000);
  }

  @Test
  @KnownBug("the-backup-waits-for-a-shut-shard")
  void theOtherShardsWritesCanBeRestoredWhileOneIsShut() throws IOException {
    start(Layout.ordinary(7).withShape(7, 3, 7), USUAL);
    write(seconds(2));
    cluster.coordinator().record(0).electors().stream()
        .limit(2)
        .forEach(it -> cluster.machine(it).kill());
    scheduler.runFor(seconds(20));

    assertThat(newest().millis()).isGreaterThan(cluster.wallMillis() - 10_000);
  }

  @Test
  @KnownBug("a-new-reader-reads-an-hour-of-headers")
  void aNodeThatTakesTheReadingOverReadsNoMoreThanEachRunsLastTwoRolls() throws IOException {
    start(Layout.ordinary(1), new BackupSettings(DAY_MILLIS, millis(30), 1 << 20, 1 << 30, 60_000));
    write(seconds(45));
    long before = site.bucket().reads();
    var reader = new ReadBack(site.bucket().open().orElseThrow(), 1_000);
    while (reader.look(cluster.wallMillis(), false).isEmpty()) {
      assertThat(site.bucket().reads() - before).isLessThan(3 * 600);
    }

    assertThat(site.bucket().reads() - before).isLessThan(3 * 600);
  }

  private long worstLagMillis() {
    return standings().stream().mapToLong(BackupStanding::lagMillis).max().orElseThrow();
  }
}
