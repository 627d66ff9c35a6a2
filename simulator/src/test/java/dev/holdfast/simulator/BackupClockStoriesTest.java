package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Horizon;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.read.Calendar;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.backup.MemoryBucket;
import dev.holdfast.simulator.backup.RestoreAudit;
import dev.holdfast.simulator.backup.Restored;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A date gives what the mailboxes had then, or is refused, whatever the clocks do. */
class BackupClockStoriesTest extends BackupStory {
  /** Nodes prune every minute. */
  private static final BackupSettings SETTINGS = BackupSettings.keeping(480_000);

  private record Seen(long dateMillis, SortedMap<String, Mail.Contents> mailboxes) {}

  @ParameterizedTest
  @ValueSource(longs = {4_000, DAY_MILLIS, -DAY_MILLIS, 200 * 365 * DAY_MILLIS})
  void aNodeThatStartsWithAWrongClockMovesNoDate(long errorMillis) throws IOException {
    start(Layout.ordinary(6), SETTINGS);
    setClocks(1, errorMillis);
    restart(cluster.machines().subList(0, 1));
    Seen afterOne = writeAndLook();
    restart(cluster.machines());
    Seen afterAll = writeAndLook();

    assertRestores(afterOne, afterAll);
    assertThat(Eras.of(newest().millis())).isZero();
  }

  @Test
  void norDoesOneWhoseClockIsWrongWhileItIsCutOff() throws IOException {
    start(Layout.ordinary(6), SETTINGS);
    Machine lonely = cluster.machines().getFirst();
    for (Machine other : cluster.machines().subList(1, 3)) {
      cluster.network().cut(lonely.id(), other.id(), Cut.DROPS);
      cluster.network().cut(other.id(), lonely.id(), Cut.DROPS);
    }
    setClocks(1, DAY_MILLIS);
    scheduler.runFor(seconds(40));
    setClocks(1, 0);
    cluster.network().healAll();
    scheduler.runFor(seconds(3));

    assertRestores(writeAndLook());
    assertThat(Eras.of(newest().millis())).isZero();
  }

  @Test
  void norDoAllClocksIfTheyAreSoonRightAgain() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, 40 * DAY_MILLIS);
    Seen during = writeAndLook();
    scheduler.runFor(seconds(7));
    setClocks(3, 0);

    assertRestores(during, writeAndLook());
    assertThat(Eras.of(newest().millis())).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {40 * DAY_MILLIS, -40 * DAY_MILLIS, 20_000, -20_000})
  void mostClocksThatStayWrongCostOnlyTheDatesOfThatTime(long errorMillis) throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    scheduler.runFor(seconds(70));
    Seen before = writeAndLook();
    setClocks(2, errorMillis);
    scheduler.runFor(seconds(70));
    Seen during = writeAndLook();
    scheduler.runFor(seconds(70));
    setClocks(2, 0);
    scheduler.runFor(seconds(25));
    Seen after = writeAndLook();
    scheduler.runFor(seconds(130));

    assertRestores(before, after);
    assertRefused(during);
    String refusal = catchThrowable(() -> dated(during.dateMillis + errorMillis)).getMessage();
    var name = Pattern.compile("give (\\S+Z)").matcher(refusal);
    assertThat(name.find()).as(refusal).isTrue();
    assertThat(dated(Instant.parse(name.group(1)).toEpochMilli())).isEqualTo(during.mailboxes);
  }

  /** No node can tell that from an outage of 40 days. The last release left backups so too. */
  @Test
  void aClusterThatStartedWithAllItsClocksAheadKeepsItsPastAndGetsTrueDatesAgain()
      throws IOException {
    format = Eras.FIRST_FORMAT - 1;
    start(Layout.ordinary(3), SETTINGS);
    scheduler.runFor(seconds(70));
    Seen before = writeAndLook();
    scheduler.runFor(seconds(6));
    setClocks(3, 40 * DAY_MILLIS);
    restart(cluster.machines());
    scheduler.runFor(seconds(130));
    setClocks(3, 0);
    Seen late = writeAndLook();
    scheduler.runFor(seconds(30));
    assertRestores(before);
    assertRefused(late);

    cluster.useFormat(Eras.FIRST_FORMAT);
    scheduler.runFor(seconds(2));

    assertRestores(before, writeAndLook());
    assertRefused(late);
  }

  /** The earlier era has had those dates too, and runs on until the nodes believe the step. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstDatesAfterACorrectionGiveNoOlderMoment(boolean isPlaceAway) throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, 200_000);
    restart(cluster.machines());
    scheduler.runFor(seconds(220));
    setAll(isPlaceAway ? Trouble.AWAY : Trouble.NONE);
    setClocks(3, 0);
    var dates = new ArrayList<Seen>();
    for (int i = 0; i < 8; i++) {
      dates.add(writeAndLook());
      scheduler.runFor(seconds(3));
    }
    scheduler.runFor(seconds(30));
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(200));

    dates.forEach(this::assertRefused);
    assertRestores(writeAndLook());
  }

  @Test
  void norDoTheFirstThatSlowClocksLeftOutGiveALaterOne() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, -DAY_MILLIS);
    scheduler.runFor(seconds(60));
    setClocks(3, 0);
    Seen unfollowed = writeAndLook();
    scheduler.runFor(seconds(30));
    // With its first era gone, the backup cannot know that the second was a mistake.
    site.bucket()
        .files()
        .keySet()
        .removeIf(it -> LogName.parse(it).filter(name -> Eras.of(name.millis()) == 0).isPresent());

    assertRefused(new Seen(unfollowed.dateMillis - DAY_MILLIS, unfollowed.mailboxes));
  }

  @Test
  void shardsThatWereIdleSinceAnEraBeganKnowItAfterAnOutage() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, DAY_MILLIS);
    scheduler.runFor(seconds(30));
    setClocks(3, 0);
    scheduler.runFor(seconds(30));
    restart(cluster.machines());

    assertRestores(writeAndLook());
    assertThat(Eras.of(newest().millis())).isEqualTo(2);
  }

  @Test
  void anEarlierEraStillPassesOutOfTheRetention() throws IOException {
    start(Layout.ordinary(3), new BackupSettings(40_000, millis(100), 1 << 20, 1 << 20, 1_000));
    write(seconds(2));
    setClocks(3, -DAY_MILLIS);
    write(seconds(8));
    scheduler.runFor(seconds(90));

    long horizon = Horizon.of(site.bucket(), MemoryBucket.PLAIN);
    assertThat(newest().millis() - horizon).isBetween(39_000L, 50_000L);
    assertThat(filesIn("log")).noneMatch(it -> it.contains("/001"));
  }

  /** Two nodes cannot tell which of their clocks is right, and no shard's log has the idle time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowClockAfterAnOutageChangesNoMomentThatTheBackupHad(boolean wasDownLonger)
      throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    write(seconds(1));
    if (wasDownLonger) {
      cluster.machines().getFirst().kill();
    }
    scheduler.runFor(seconds(60));
    var idle = new Seen(cluster.wallMillis() - 20_000, live());
    cluster.machines().forEach(Machine::kill);
    setClocks(1, -DAY_MILLIS);
    setAll(Trouble.AWAY);
    cluster.machines().subList(0, 2).forEach(Machine::start);
    scheduler.runFor(seconds(3));
    write(seconds(1));
    setAll(Trouble.NONE);
    cluster.machines().getLast().start();
    scheduler.runFor(seconds(10));

    assertRestores(idle);
  }

  /** Either clock may be the wrong one, so no date can be given to what is written meanwhile. */
  @ParameterizedTest
  @ValueSource(longs = {-DAY_MILLIS, -30_000, -4_000, 30_000, DAY_MILLIS})
  void twoNodesWhoseClocksDisagreeAfterAnOutageGiveNoDateALaterWrite(long errorMillis)
      throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    Seen before = writeAndLook();
    cluster.machines().forEach(Machine::kill);
    setClocks(1, errorMillis);
    scheduler.runFor(seconds(60));
    cluster.machines().subList(0, 2).forEach(Machine::start);
    scheduler.runFor(seconds(3));
    Seen during = writeAndLook();
    scheduler.runFor(seconds(6));
    Restored newest = newest();
    var early = new Seen(newest.dateMillis(), RestoreAudit.mailboxesOf(newest));

    assertThat(early.mailboxes).isEqualTo(live());
    assertRefused(early);
    assertThat(dated(Calendar.nameOf(newest.millis()))).isEqualTo(early.mailboxes);

    cluster.machines().getLast().start();
    scheduler.runFor(seconds(5));
    var idle = new Seen(cluster.wallMillis(), live());
    Seen after = writeAndLook();

    assertRestores(before, idle, after);
    assertRefused(early);
    assertRefused(during);
  }

  /** The time cannot go back with them at once, and runs on from where it stood. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void norDoMostClocksThatComeBackFarBehind(int count) throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    write(seconds(1));
    long outageMillis = cluster.wallMillis();
    cluster.machines().forEach(Machine::kill);
    setClocks(count, -DAY_MILLIS);
    scheduler.runFor(seconds(60));
    cluster.machines().forEach(Machine::start);
    write(seconds(5));
    scheduler.runFor(seconds(6));

    assertRefused(new Seen(outageMillis + 4_000, live()));
  }

  @Test
  @KnownBug("clocks-set-forward-in-an-outage")
  void datesThatAllClocksLeftOutInAnOutageAreRefused() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, -DAY_MILLIS);
    scheduler.runFor(seconds(40));
    Seen leftOut = writeAndLook();
    cluster.machines().forEach(Machine::kill);
    setClocks(3, 0);
    restart(cluster.machines());
    scheduler.runFor(seconds(6));

    assertRefused(new Seen(leftOut.dateMillis - DAY_MILLIS / 2, leftOut.mailboxes));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soAreThoseThatTheyLeftOutShortlyBeforeNodesRestarted(int count) throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, -DAY_MILLIS);
    scheduler.runFor(seconds(40));
    Seen leftOut = writeAndLook();
    setClocks(3, 0);
    write(seconds(2));
    List<Machine> others = cluster.machines().subList(0, count);
    others.forEach(
        it -> cluster.network().cut(cluster.machines().getLast().id(), it.id(), Cut.HOLDS));
    others.forEach(Machine::kill);
    others.forEach(Machine::start);
    scheduler.runFor(seconds(2));
    cluster.network().healAll();
    scheduler.runFor(seconds(6));

    assertRefused(new Seen(leftOut.dateMillis - DAY_MILLIS / 2, leftOut.mailboxes));
    assertRestores(writeAndLook());
  }

  @Test
  void andThoseThatOnlyOneNodeLivedThrough() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, -DAY_MILLIS);
    scheduler.runFor(seconds(40));
    Seen leftOut = writeAndLook();
    List<Machine> others = cluster.machines().subList(0, 2);
    others.forEach(Machine::kill);
    setClocks(3, 0);
    others.forEach(
        it -> cluster.network().cut(cluster.machines().getLast().id(), it.id(), Cut.HOLDS));
    others.forEach(Machine::start);
    scheduler.runFor(seconds(8));
    cluster.network().healAll();
    scheduler.runFor(seconds(8));

    assertRefused(new Seen(leftOut.dateMillis - DAY_MILLIS / 2, leftOut.mailboxes));
    assertRestores(writeAndLook());
  }

  @Test
  void aNodeThatDiedWhileTheClocksWereAheadMovesNoDateWhenItReturns() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, DAY_MILLIS);
    write(seconds(4));
    cluster.machines().getLast().kill();
    setClocks(3, 0);
    scheduler.runFor(seconds(45));
    cluster.machines().getLast().start();
    Seen returned = writeAndLook();
    restart(cluster.machines());

    assertRestores(returned, writeAndLook());
    assertThat(Eras.of(newest().millis())).isZero();
  }

  @Test
  void aStepThatWasNeverFollowedIsForgottenByTheNextStart() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, DAY_MILLIS);
    write(seconds(5));
    setClocks(3, 0);
    write(seconds(2));
    restart(cluster.machines());

    assertRestores(writeAndLook());
    assertThat(Eras.of(newest().millis())).isZero();
  }

  @Test
  @KnownBug("two-slow-clocks-that-start-apart")
  void twoSlowClocksOfFiveThatStartApartGiveNoDateALaterWrite() throws IOException {
    start(Layout.ordinary(1).withShape(5, 3, 1), SETTINGS);
    write(seconds(1));
    var before = new Seen(cluster.wallMillis() + 61_000, live());
    cluster.machines().forEach(Machine::kill);
    scheduler.runFor(seconds(60));
    for (var voter : cluster.coordinator().record(0).electors().stream().limit(2).toList()) {
      clocks.set(cluster.machine(voter), -4_000);
      cluster.machine(voter).start();
    }
    scheduler.runFor(seconds(3));
    write(seconds(1));
    cluster.machines().stream().filter(it -> !it.isRunning()).forEach(Machine::start);
    scheduler.runFor(seconds(90));

    assertThat(catchThrowable(() -> assertRestores(before)))
        .satisfiesAnyOf(
            it -> assertThat(it).isNull(),
            it -> assertThat(it).isInstanceOf(NoSuchMomentException.class));
  }

  /** Its node lost its disk before any other had noted the era. */
  @Test
  void anEraThatOnlyThePlaceKnowsOfIsTakenUp() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    long millis = Eras.timeOf(1, cluster.wallMillis() + DAY_MILLIS);
    String run = "lost" + Marker.of(site.bucket()).orElseThrow().suffix();
    var name = new LogName(run, millis, 0, true);
    var header = new LogFile.Header(millis, 15, new byte[0], 0, List.of(), List.of(), List.of());
    site.bucket().put(name.toString(), LogFile.encode(name, header, List.of(), MemoryBucket.PLAIN));
    scheduler.runFor(seconds(40));

    assertRestores(writeAndLook());
  }

  @Test
  void aNodeThatRestartsBesideOneThatKnowsTheTimeHasNoDateRefused() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(1, DAY_MILLIS);
    cluster.machines().subList(1, 3).forEach(Machine::kill);
    scheduler.runFor(seconds(20));
    cluster.machines().get(1).start();
    scheduler.runFor(seconds(3));

    assertRestores(writeAndLook());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void datesOfThePlacesOutageAreNotTakenForThoseOfClocksThatThenFellBack(boolean isStillAway)
      throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setAll(Trouble.AWAY);
    scheduler.runFor(seconds(60));
    Seen twice = writeAndLook();
    scheduler.runFor(seconds(20));
    setAll(isStillAway ? Trouble.AWAY : Trouble.NONE);
    scheduler.runFor(seconds(5));
    setClocks(3, -70_000);
    scheduler.runFor(seconds(20));
    setAll(Trouble.NONE);
    write(seconds(1));
    scheduler.runFor(seconds(90));
    assertRefused(twice);

    setClocks(3, 0);
    scheduler.runFor(seconds(60));
    assertRestores(twice);
  }

  @Test
  @KnownBug("a-step-while-the-place-was-away")
  void norIfEveryNodeHasRestartedMeanwhile() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setAll(Trouble.AWAY);
    scheduler.runFor(seconds(60));
    Seen twice = writeAndLook();
    scheduler.runFor(seconds(20));
    restart(cluster.machines());
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(5));
    setClocks(3, -80_000);
    write(seconds(1));
    scheduler.runFor(seconds(110));

    assertRefused(twice);
  }

  @Test
  void norAreTheyLostIfTheClocksLeap() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setAll(Trouble.AWAY);
    scheduler.runFor(seconds(10));
    Seen before = writeAndLook();
    scheduler.runFor(seconds(30));
    setClocks(3, DAY_MILLIS);
    scheduler.runFor(seconds(25));
    setAll(Trouble.NONE);
    scheduler.runFor(seconds(10));

    assertRestores(before);
  }

  @Test
  void aLeapIsRefutedByAnEraAfterTheNext() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    setClocks(3, DAY_MILLIS);
    restart(cluster.machines());
    scheduler.runFor(seconds(40));
    setClocks(3, DAY_MILLIS - 20_000);
    scheduler.runFor(seconds(40));
    setClocks(3, 0);
    scheduler.runFor(seconds(40));

    assertRestores(writeAndLook());
  }

  @Test
  void newsThatWasHeldUpSetsNoClusterBack() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    cluster.machines().getLast().kill();
    restartOneAndHoldUpItsNews(seconds(60));
    cluster.machines().get(1).start();
    scheduler.runFor(seconds(3));

    assertRestores(writeAndLook());
  }

  @Test
  void norDoesItDateAWriteEarlyThoughItIsAMajoritys() throws IOException {
    start(Layout.ordinary(3), SETTINGS);
    restartOneAndHoldUpItsNews(seconds(60));
    cluster.machines().get(1).start();
    scheduler.runFor(seconds(3));

    assertRestores(writeAndLook());
  }

  private void setClocks(int count, long errorMillis) {
    cluster.machines().subList(0, count).forEach(it -> clocks.set(it, errorMillis));
  }

  private void restart(List<Machine> machines) {
    machines.forEach(Machine::kill);
    scheduler.runFor(seconds(7));
    machines.forEach(Machine::start);
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(30))).isTrue();
  }

  /** Nothing is written for a second on either side of the date, and something is beyond that. */
  private Seen writeAndLook() {
    write(seconds(1));
    scheduler.runFor(seconds(1));
    var seen = new Seen(cluster.wallMillis(), live());
    scheduler.runFor(seconds(1));
    write(millis(500));
    scheduler.runFor(seconds(1));
    return seen;
  }

  private SortedMap<String, Mail.Contents> dated(long dateMillis) throws IOException {
    var restored = new Restored(moments().dated(dateMillis, cluster.wallMillis()));
    return RestoreAudit.mailboxesOf(restored);
  }

  private void assertRestores(Seen... all) throws IOException {
    for (Seen seen : all) {
      assertThat(dated(seen.dateMillis)).isNotEmpty().isEqualTo(seen.mailboxes);
    }
  }

  private void assertRefused(Seen seen) {
    assertThatThrownBy(() -> dated(seen.dateMillis))
        .isInstanceOf(NoSuchMomentException.class)
        .hasMessageContaining("clocks were wrong");
  }
}
