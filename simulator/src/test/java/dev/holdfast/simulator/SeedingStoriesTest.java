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
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An empty disk is filled while its shards take writes, and harms nobody meanwhile. */
class SeedingStoriesTest extends Stories {
  private int seats;

  @BeforeEach
  void shrinkMemory() {
    settings = Tuning.with(settings.withMemory(16 << 10, 4 << 10), "windowBytes", 2L << 10);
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

    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isGreaterThan(1);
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
  @KnownBug("054-snapshot-starts-over")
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

  @Test
  void aFollowerCatchesUpWithAShardThatWritesAllThatItsFoldsMakeRoomFor() {
    settings = Tuning.with(settings.withMemory(8 << 10, 1 << 20), "foldNanos", millis(200));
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
