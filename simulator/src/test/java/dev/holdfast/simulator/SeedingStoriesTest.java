package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty disk is filled while its shards take writes, and harms nobody meanwhile. */
class SeedingStoriesTest extends Stories {
  private int seats;
  private int showSeats = 12_000;
  private int spares;
  private BoxOffice brief;
  private String briefHold;
  private long dueAt;

  @BeforeEach
  void shrinkMemory() {
    settings = Tuning.with(Tuning.withBounds(settings, 16 << 10, 4 << 10), "windowBytes", 2L << 10);
    settings = Tuning.with(settings, "batchBytes", 512);
  }

  @Test
  void writesGoOnWhileANewcomerConfirmsNothing() {
    givenReplicas(3);
    holdSeats(50);
    Withheld receipts = withhold(any(Message.SnapshotReceipt.class));
    c.wipeDisk();
    restart(c);
    await(() -> !receipts.frames.isEmpty());
    pass(seconds(2));

    holdSeats(100);

    itEndsWell();
  }

  @Test
  void aNewcomerWhoseInstallTakesSecondsCatchesUpWhileWritesGoOn() {
    givenReplicas(3);
    BoxOffice busy = world.addShow("busy", 2000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    c.wipeDisk();
    restart(c);
    c.drive().slowTables(seconds(3));

    while (status(c).trust() != Trust.TRUSTED && seats < 1500) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(millis(20));
    }

    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isOne();
    assertThat(status(c).trust()).isEqualTo(Trust.TRUSTED);
    c.drive().slowTables(0);
    itEndsWell();
  }

  @Test
  void aFollowerCatchesUpWithAShardThatWritesAllThatItsWindowLetsThrough() {
    settings = Tuning.with(Tuning.with(Settings.DEFAULTS, "windowBytes", 200L), "batchBytes", 200);
    givenReplicas(3);
    BoxOffice busy = world.addShow("busy", 4000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    c.pause();
    saturate(busy, () -> seats == 400);
    c.resume();

    saturate(busy, () -> status(a).inSync().contains(c.id()) || seats == 4000);

    assertThat(status(a).inSync()).contains(c.id());
    itEndsWell();
  }

  @Test
  void aNewcomerThatStagesMoreSlowlyThanTheShardWritesIsFilledAllTheSame() {
    givenReplicas(3);
    BoxOffice busy = world.addShow("busy", 12_000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    c.wipeDisk();
    restart(c);
    c.drive().slowDown(600);

    while (status(c).trust() != Trust.TRUSTED && seats < 12_000) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(millis(10));
    }

    assertThat(status(c).trust()).isEqualTo(Trust.TRUSTED);
  }

  @ParameterizedTest(name = "its install takes {0} s more")
  @ValueSource(ints = {0, 24, 48})
  void aSlowSpareIsFilledWhileTheShardGoesOnTakingSomeWrites(int extraSeconds) {
    BoxOffice busy = givenASlowSpareThatWritesWaitFor();
    d.drive().slowTables(seconds(extraSeconds));
    long version = busy.show().newest();

    writeTo(busy, () -> record().voters().contains(d.replica()));

    assertThat(record().voters()).contains(d.replica());
    assertThat(busy.show().newest()).isGreaterThan(version + 20);
    d.drive().slowSyncs(0);
    d.drive().slowTables(0);
    itEndsWell();
  }

  @Test
  void aSlowSpareWithALongInstallIsFilledUnderATrickleOfWrites() {
    BoxOffice busy = givenASlowSpareThatWritesWaitFor();
    d.drive().slowTables(seconds(48));

    while (!record().voters().contains(d.replica()) && seats < 6000) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(millis(200));
    }

    assertThat(record().voters()).contains(d.replica());
  }

  @ParameterizedTest(name = "it dies: {0}")
  @ValueSource(booleans = {false, true})
  void writesDoNotWaitForItForEverOnceItHangs(boolean dies) {
    BoxOffice busy = givenASlowSpareThatWritesWaitFor();

    d.drive().stall();
    if (dies) {
      d.kill();
    }
    long until = world.scheduler.now() + seconds(dies ? 1 : 33);
    writeTo(busy, () -> world.scheduler.now() > until);

    for (int seat = 0; seat < 100; seat++) {
      hold(a, seat);
      pass(millis(20));
    }
  }

  @ParameterizedTest(name = "it dies: {0}")
  @ValueSource(booleans = {false, true})
  void writesThatYieldToASlowSpareSoonGoOnOnceItHangs(boolean dies) {
    BoxOffice busy = givenASlowSpareThatWritesWaitFor();
    d.drive().stall();
    if (dies) {
      d.kill();
    }
    versionsIn(busy, seconds(dies ? 1 : 4));

    assertThat(versionsIn(busy, seconds(1))).isGreaterThan(150);
  }

  @Test
  void neitherWritesNorTimersWaitForOneThatIsKilledDuringItsInstall() {
    givenALongInstall();

    d.kill();

    assertThatAHoldExpiresOnTime();
    seats = 0;
    holdSeats(100);
    d.drive().slowTables(0);
    itEndsWell();
  }

  @Test
  void norDoTimersWaitForOneThatIsStillInstalling() {
    givenALongInstall();

    assertThatAHoldExpiresOnTime();
  }

  @Test
  void writesGoOnInEverySecondOfASlowInstallAndItsCatchingUp() {
    BoxOffice busy = givenASpareWhoseInstallsAreSlow();

    for (int second = 0; second < 15; second++) {
      long version = busy.show().newest();
      int end = seats + 100;
      writeTo(busy, () -> seats == end);
      assertThat(busy.show().newest()).as("in second %d", second).isGreaterThan(version);
    }

    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isOne();
  }

  @Test
  void aSpareIsFilledThoughItsInstallsAreSlow() {
    BoxOffice busy = givenASpareWhoseInstallsAreSlow();

    writeTo(busy, () -> record().voters().contains(d.replica()) || seats == 6000);

    assertThat(record().voters()).contains(d.replica());
  }

  @Test
  void aSpareWhoseDiskGetsFasterDuringItsInstallIsFilled() {
    BoxOffice busy = givenASpareWhoseInstallsAreSlow();
    d.drive().slowTables(seconds(2));

    writeTo(busy, () -> record().voters().contains(d.replica()));

    assertThat(record().voters()).contains(d.replica());
  }

  @Test
  void writesGoOnInEverySecondUntilASpareWithSlowInstallsIsFilled() {
    showSeats = 100_000;
    settings = Tuning.with(settings, "retainedBytesMax", 128L << 10);
    BoxOffice busy = givenASpareWhoseInstallsAreSlow();
    d.drive().slowTables(seconds(10));

    for (int second = 0; second < 600 && !record().voters().contains(d.replica()); second++) {
      assertThat(versionsIn(busy, seconds(1))).as("in second %d", second).isPositive();
    }

    assertThat(record().voters()).contains(d.replica());
  }

  @Test
  void aSpareIsFilledThoughItsInstallsOutlastAThousandRetries() {
    showSeats = 100_000;
    settings = Tuning.with(settings, "retryNanos", settings.retryNanos() / 4);
    BoxOffice busy = givenASpareWhoseInstallsAreSlow();
    d.drive().slowTables(seconds(20));

    versionsIn(busy, seconds(500), () -> record().voters().contains(d.replica()));

    assertThat(record().voters()).contains(d.replica());
  }

  @Test
  @KnownBug("054-snapshot-starts-over")
  void aVoterThatIsAlwaysSlowerThanItsShardCatchesUpAllTheSame() {
    BoxOffice busy = givenASlowVoterThatIsBehind();

    writeTo(busy, () -> status(a).inSync().contains(c.id()) || seats == 8000);

    assertThat(status(a).inSync()).as("in sync after a minute").contains(c.id());
  }

  @Test
  @KnownBug("054-snapshot-starts-over")
  void butItDoesInTheEndWhileWritesGoOnAndThenTheyAreLeftAlone() {
    showSeats = 100_000;
    BoxOffice busy = givenAVoterThatIsBehind(() -> c.drive().slowSyncs(millis(257)));

    BooleanSupplier inSync = () -> status(a).inSync().contains(c.id());
    for (int step = 0; step < 80 && !inSync.getAsBoolean(); step++) {
      long versions = versionsIn(busy, seconds(10), inSync);
      assertThat(versions > 0 || inSync.getAsBoolean()).as("writes in step %d", step).isTrue();
    }

    assertThat(status(a).inSync()).contains(c.id());
    for (int step = 0; step < 6; step++) {
      assertThat(versionsIn(busy, seconds(10))).isGreaterThan(1500);
    }
  }

  @Test
  void aVoterThatIsAlwaysSlowerThanItsShardIsReplacedIfThereIsASpare() {
    spares = 1;
    BoxOffice busy = givenASlowVoterThatIsBehind();

    for (int step = 0; step < 10 && !record().voters().contains(d.replica()); step++) {
      assertThat(versionsIn(busy, seconds(10))).as("in step %d", step).isGreaterThan(1500);
    }

    assertThat(record().voters()).containsExactlyInAnyOrder(a.replica(), b.replica(), d.replica());
    await(() -> status(a).inSync().contains(d.id()));
  }

  @Test
  void thatDoesNotWaitForTheEndOfItsSnapshot() {
    spares = 1;
    BoxOffice busy = givenAVoterThatIsBehind(() -> c.drive().slowDown(600));
    withhold(from(c).and(any(Message.SnapshotReceipt.class)));

    versionsIn(busy, seconds(20), () -> record().voters().contains(d.replica()));

    assertThat(record().voters()).containsExactlyInAnyOrder(a.replica(), b.replica(), d.replica());
  }

  /** Nobody pays for these holds, so each sets a timer that writes again 20 s later. */
  @Test
  void aSlowVoterStopsNoWriteReadOrTimer() {
    settings = Tuning.with(settings, "retainedBytesMax", 512L << 10);
    givenAVoterThatIsBehind(() -> c.drive().slowSyncs(millis(257)));
    BoxOffice unpaid = world.addShow("unpaid", 12_000, 0, 20_000);
    answer(unpaid.create(() -> {}).persist());
    List<Errand> firstHolds = new ArrayList<>();

    for (int second = 0; second < 45; second++) {
      Errand write = holdUnpaid(unpaid);
      firstHolds.add(write);
      Optional<Errand> read =
          second < 21
              ? Optional.empty()
              : field(firstHolds.get(second - 21), "hold").map(h -> unpaid.readHold(h).sendTo(a));
      for (int i = 0; i < 100; i++) {
        pass(millis(10));
        holdUnpaid(unpaid);
      }

      assertThat(field(write, "hold")).as("the write in second %d", second).isPresent();
      if (read.isPresent()) {
        assertThat(field(read.get(), "state"))
            .as("a read in second %d, of a hold that was due a second before", second)
            .contains("expired");
      }
    }

    assertThat(status(a).inSync()).as("the voter is still behind").doesNotContain(c.id());
  }

  @Test
  void writesNeverYieldToASlowVoterThatAlreadyCounts() {
    BoxOffice busy = givenASlowVoterThatIsBehind();

    for (int step = 0; step < 10; step++) {
      // Each hold and each payment is a version.
      assertThat(versionsIn(busy, seconds(10))).as("in step %d", step).isGreaterThan(1500);
    }
  }

  @Test
  void norWhenItsEntriesAreLostAgainAndAgainForWantOfRoom() {
    settings = Tuning.with(settings, "retainedBytesMax", 1L << 30);
    BoxOffice busy =
        givenAVoterThatIsBehind(() -> {
          List.of(a, b).forEach(it -> it.node().orElseThrow().archive().setFull(true));
          c.drive().slowDown(600);
        });

    for (int step = 0; step < 8; step++) {
      assertThat(versionsIn(busy, seconds(5))).as("in step %d", step).isGreaterThan(750);
    }

    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isGreaterThan(3);
  }

  @Test
  void aSoundVoterCatchesUpThoughEachApplyIsMoreThanItsPipelineHolds() {
    settings =
        Tuning.with(Tuning.withBounds(Settings.DEFAULTS, 1 << 20, 256), "applyNanos", millis(300));
    settings = Tuning.with(Tuning.with(settings, "batchBytes", 100), "windowBytes", 1L << 10);
    givenReplicas(3);
    BoxOffice busy = world.addShow("busy", 12_000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    c.pause();
    writeTo(busy, () -> seats == 1000);
    c.drive().slowDown(10);
    c.resume();

    writeTo(busy, () -> status(a).inSync().contains(c.id()) || seats == 10_000);

    assertThat(status(a).inSync()).contains(c.id());
    itEndsWell();
  }

  @Test
  void aNewcomerIsFilledThoughEachApplyIsMoreThanItsPipelineHolds() {
    settings =
        Tuning.with(Tuning.withBounds(Settings.DEFAULTS, 1 << 20, 256), "applyNanos", millis(300));
    settings = Tuning.with(Tuning.with(settings, "batchBytes", 100), "windowBytes", 1L << 10);
    givenReplicas(3);
    BoxOffice busy = world.addShow("busy", 12_000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    writeTo(busy, () -> seats == 1000);
    c.wipeDisk();
    restart(c);
    c.drive().slowDown(10); // It still takes entries several times as fast as they are written.

    writeTo(busy, () -> status(c).trust() == Trust.TRUSTED || seats == 6000);

    assertThat(status(c).trust()).isEqualTo(Trust.TRUSTED);
    itEndsWell();
  }

  @Test
  void aFollowerCatchesUpWithAShardThatWritesAllThatItsAppliesMakeRoomFor() {
    settings =
        Tuning.with(Tuning.withBounds(settings, 8 << 10, 1 << 20), "applyNanos", millis(200));
    settings = Tuning.with(settings, "windowBytes", 512L);
    givenReplicas(3);
    c.pause();
    overload(seconds(4));
    c.resume();

    overload(seconds(8));

    assertThat(status(b).end().position() - status(c).end().position()).isLessThan(20);
    itEndsWell();
  }

  @Test
  void aNodeHoldsOnlyAFewPartsHoweverManyShardsItSends() {
    shards = 48;
    settings = Tuning.with(settings, "batchBytes", 16);
    givenNodes(3, 3, 0);
    for (int i = 0; i < 4 * shards; i++) {
      answer(world.addShow("show" + i, 10, 0, 3_600_000).create(() -> {}).persist());
    }
    pass(seconds(1));
    long readBefore = world.story.countOf(Moment.SNAPSHOT_READ);
    withhold(any(Message.SnapshotReceipt.class));
    c.wipeDisk();
    restart(c);

    pass(seconds(5));

    assertThat(world.story.countOf(Moment.SNAPSHOT_READ) - readBefore).isBetween(1L, 2L * shards);
    itEndsWell();
  }

  @Test
  void transfersThatAreCutShortOverAndOverLeaveNoRoomTaken() {
    shards = 16;
    settings = Tuning.with(settings, "batchBytes", 16);
    givenNodes(3, 3, 0);
    for (int i = 0; i < 4 * shards; i++) {
      answer(world.addShow("show" + i, 10, 0, 3_600_000).create(() -> {}).persist());
    }
    pass(seconds(1));

    for (int cut = 0; cut < 20; cut++) {
      c.wipeDisk();
      restart(c);
      awaitNext(Moment.SNAPSHOT_READ);
      pass(micros(300L * cut));
    }

    itEndsWell();
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_STARTED", "SNAPSHOT_STAGED", "SNAPSHOT_INSTALLED"})
  void writesGoOnWhileTheDisksOfTwoNewcomersOfFiveStall(Moment moment) {
    givenReplicas(5);
    holdSeats(50);
    for (Machine newcomer : List.of(d, e)) {
      newcomer.wipeDisk();
      newcomer.start();
      awaitNext(moment);
      newcomer.drive().stall();
    }
    pass(seconds(2));

    holdSeats(100);

    itEndsWell();
  }

  private BoxOffice givenASlowSpareThatWritesWaitFor() {
    // As with the usual bounds, the shard has room to leave a slow member far behind.
    settings = Tuning.with(settings, "unappliedBytesMax", 256L << 10);
    givenReplicasAndSpares(3, 1);
    BoxOffice busy = world.addShow("busy", 12_000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    writeTo(busy, () -> seats == 100);
    d.drive().slowSyncs(millis(257));
    beginMove(a, b, d);
    writeTo(busy, () -> seats == 600);
    assertThat(busy.show().newest()).as("writes so far").isLessThan(600);
    return busy;
  }

  private BoxOffice givenASlowVoterThatIsBehind() {
    return givenAVoterThatIsBehind(() -> c.drive().slowDown(600));
  }

  private BoxOffice givenAVoterThatIsBehind(Runnable slowDown) {
    settings = Tuning.with(settings, "unappliedBytesMax", 256L << 10);
    givenReplicasAndSpares(3, spares);
    BoxOffice busy = world.addShow("busy", showSeats, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    c.pause();
    writeTo(busy, () -> seats == 200);
    slowDown.run();
    c.resume();
    writeTo(busy, () -> world.story.countOf(Moment.SNAPSHOT_STARTED) == 1);
    return busy;
  }

  /** Each install takes as long as 250 retries. */
  private BoxOffice givenASpareWhoseInstallsAreSlow() {
    settings = Tuning.with(settings, "unappliedBytesMax", 256L << 10);
    settings = Tuning.with(settings, "retryNanos", settings.retryNanos() / 10);
    givenReplicasAndSpares(3, 1);
    BoxOffice busy = world.addShow("busy", showSeats, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    writeTo(busy, () -> seats == 100);
    d.drive().slowSyncs(millis(20));
    d.drive().slowTables(seconds(5));
    beginMove(a, b, d);
    writeTo(busy, () -> world.story.countOf(Moment.SNAPSHOT_INSTALLED) == 1);
    long until = world.scheduler.now() + seconds(4);
    writeTo(busy, () -> world.scheduler.now() > until);
    return busy;
  }

  /** The spare's install outlasts the story, and a hold of another show is due in a second. */
  private void givenALongInstall() {
    settings = Tuning.with(settings, "unappliedBytesMax", 256L << 10);
    givenReplicasAndSpares(3, 1);
    BoxOffice busy = world.addShow("busy", 12_000, 0, 3_600_000);
    answer(busy.create(() -> {}).persist());
    brief = world.addShow("brief", 10, 0, 6_000);
    answer(brief.create(() -> {}).persist());
    writeTo(busy, () -> seats == 100);
    var request = brief.hold(Provider.UNDECIDED + "ann", List.of(1), null, true).sendTo(a);
    briefHold = answer(request).json().required("hold").stringValue();
    dueAt = world.scheduler.now() + seconds(6);
    d.drive().slowSyncs(millis(20));
    d.drive().slowTables(seconds(20));
    beginMove(a, b, d);
    writeTo(busy, () -> world.scheduler.now() > dueAt - seconds(2));
    long version = busy.show().newest();
    writeTo(busy, () -> world.scheduler.now() > dueAt - seconds(1));
    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isEqualTo(1);
    assertThat(busy.show().newest()).as("writes go on").isGreaterThan(version);
  }

  private void assertThatAHoldExpiresOnTime() {
    pass(dueAt + seconds(1) - world.scheduler.now());
    Errand read = brief.readHold(briefHold).sendTo(a);
    pass(millis(100));

    assertThat(read.outcome().map(hold -> hold.json().required("state").stringValue()))
        .as("the hold, a second after its time")
        .contains("expired");
  }

  private void writeTo(BoxOffice busy, BooleanSupplier until) {
    while (!until.getAsBoolean() && seats < 12_000) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(millis(10));
    }
  }

  private Errand holdUnpaid(BoxOffice show) {
    return show.hold(Provider.UNDECIDED + seats, List.of(seats++), null, true).sendTo(a);
  }

  private static Optional<String> field(Errand errand, String name) {
    return errand.outcome().map(answer -> answer.json().path(name).stringValue(null));
  }

  private long versionsIn(BoxOffice busy, long nanos) {
    return versionsIn(busy, nanos, () -> false);
  }

  /**
   * Asks for a hundred holds a second, of seats that are free, and returns how far the show got.
   */
  private long versionsIn(BoxOffice busy, long nanos, BooleanSupplier until) {
    long version = busy.show().newest();
    for (long passed = 0; passed < nanos && !until.getAsBoolean(); passed += millis(10)) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(millis(10));
    }
    return busy.show().newest() - version;
  }

  private void saturate(BoxOffice busy, BooleanSupplier until) {
    while (!until.getAsBoolean()) {
      busy.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(a);
      pass(micros(400));
    }
  }

  private void overload(long nanos) {
    for (long passed = 0; passed < nanos; passed += millis(15)) {
      ask(a, seats++);
      pass(millis(15));
    }
  }

  /** Slowly enough for the store, so that only a pin can take the room for writes. */
  private void holdSeats(int count) {
    for (int i = 0; i < count; i++) {
      hold(a, seats++);
      pass(millis(20));
    }
  }
}
