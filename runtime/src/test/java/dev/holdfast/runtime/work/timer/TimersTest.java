package dev.holdfast.runtime.work.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimersTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

  @Test
  void aTimerFiresOnceAndNotEarlyForAnObjectThatANewOwnerHasNotLoaded() {
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND));
    rig.takeOver(rig.b);
    rig.passMillis(1000);
    assertThat(rig.b.shards.stats().objects()).isZero();

    rig.passMillis(10);
    assertThat(rig.diary("x")).containsExactly("alarm");
    rig.takeOver(rig.a);
    rig.passMillis(1000);
    assertThat(rig.diary("x")).containsExactly("alarm");
  }

  @Test
  void aShardRestsUntilItsTimerAndFiresItOnTime() {
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND.multipliedBy(43)));
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    rig.passMillis(42_000);
    assertThat(rig.a.shards.awakeCount()).isZero();
    rig.passMillis(990);
    assertThat(lines).isEmpty();

    rig.passMillis(20);
    assertThat(lines).containsExactly("alarm");
  }

  @Test
  void aClockThatJumpsToATimerEndsItsShardsRest() {
    rig.turn("x", thing -> thing.timers.set("alarm", Duration.ofHours(1)));
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    rig.passMillis(42_000);

    rig.wallOffsetMillis += Duration.ofHours(1).toMillis();
    rig.passMillis(10);
    assertThat(lines).containsExactly("alarm");
  }

  @Test
  void aTimerCancelledAsItComesDueDoesNotFire() {
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND));
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.timers.cancel("alarm"));
    rig.passMillis(1100);
    rig.log.syncs = true;

    assertThat(rig.diary("x")).isEmpty();
  }

  @Test
  void settingATimerReplacesOneThatAnEarlierOwnerSet() {
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND));
    rig.takeOver(rig.b);
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND.multipliedBy(2)));
    rig.passMillis(2000);
    assertThat(rig.diary("x")).isEmpty();

    rig.passMillis(10);
    assertThat(rig.diary("x")).containsExactly("alarm");
    assertThat(rig.store.countTimers()).isZero();
  }

  @Test
  void aTimerWaitsAgainIfTheClockIsSetBackBeforeItsTurn() {
    rig.turn("x", thing -> thing.timers.set("alarm", SECOND));
    rig.a.submit(rig.get("x", _ -> ""));
    Runnable worker = rig.stallWorker();
    rig.passMillis(1010);
    rig.wallOffsetMillis -= 500;
    worker.run();
    rig.passMillis(490);
    assertThat(rig.diary("x")).isEmpty();

    rig.passMillis(10);
    assertThat(rig.diary("x")).containsExactly("alarm");
  }

  @Test
  void aTimerThatIsDueAtTheLastMillisecondOutlastsATakeoverAndCanBeCancelled() {
    Duration longest = Duration.ofMillis(Long.MAX_VALUE - rig.wallMillis() - 1);
    assertThat(rig.turn("x", thing -> thing.timers.set("last", longest)).status).isEqualTo(200);
    rig.turn("x", thing -> thing.timers.set("soon", SECOND));
    rig.takeOver(rig.b);
    rig.passMillis(3000);

    assertThat(rig.diary("x")).containsExactly("soon");
    assertThat(rig.store.countTimers()).isOne();
    assertThat(rig.turn("x", thing -> thing.timers.cancel("last")).status).isEqualTo(200);
    assertThat(rig.store.countTimers()).isZero();
  }

  @Test
  void aTimerWhoseHandlerThrowsIsTriedAgainAndHoldsUpNoOther() {
    rig.poison.add("bad");
    rig.turn("x", thing -> thing.timers.set("bad", Duration.ZERO));
    rig.turn("x", thing -> thing.timers.set("good", SECOND));
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    rig.passMillis(1010);
    assertThat(lines).containsOnlyOnce("good");
    rig.passMillis(3990);
    assertThat(lines).containsOnlyOnce("good");
    assertThat(rig.constructed).isLessThan(10);

    rig.poison.clear();
    rig.passMillis(5000);
    assertThat(rig.diary("x")).containsExactly("good", "bad");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRequestPassesAnOverdueTimerWhoseHandlerThrew(boolean changesOwner) {
    rig.poison.add("close");
    rig.turn("x", thing -> thing.timers.set("close", Duration.ZERO));
    rig.passMillis(890);
    assertThat(rig.diary("x")).isEmpty();
    rig.passMillis(20);
    if (changesOwner) {
      rig.takeOver(rig.b);
    }

    Rig.Answer read = rig.owner().send(rig.get("x", Thing::diary));
    rig.poison.clear();
    rig.passMillis(700);

    assertThat(read.body).isEqualTo("[\"close\"]");
  }

  @Test
  void requestsGoOnOnceATimerThatThrowsIsParked() {
    rig.poison.add("bad");
    rig.turn("x", thing -> thing.timers.set("bad", Duration.ZERO));
    rig.passMillis(12_500);
    Rig.Answer read = rig.a.send(rig.get("x", Thing::diary));
    assertThat(read.status).isZero();

    rig.passMillis(300);

    assertThat(rig.parked()).hasSize(1);
    assertThat(read.body).isEqualTo("[]");
  }

  @Test
  void aStreamOfTimersThatAlwaysThrowHoldsRequestsBackOnlyAtFirst() {
    var tries = new HashMap<String, Integer>();
    rig.onLine =
        name -> {
          tries.merge(name, 1, Integer::sum);
          throw new IllegalStateException("never");
        };
    for (int i = 1; i <= 300; i++) {
      Duration delay = Duration.ofMillis(100L * i);
      rig.turn("x", thing -> thing.timers.set(delay.toString(), delay));
    }
    rig.passMillis(21_000);

    for (int i = 0; i < 100; i++) {
      assertThat(rig.a.send(rig.get("x", Thing::diary)).status).isEqualTo(200);
      rig.passMillis(100);
    }
    assertThat(tries.values()).hasSize(300).containsOnly(8);
  }

  @Test
  void aStreamOfTimersThatEachThrowTwiceHoldsBackNoRequest() {
    var tries = new HashMap<String, Integer>();
    rig.onLine =
        name -> {
          if (tries.merge(name, 1, Integer::sum) <= 2) {
            throw new IllegalStateException("not yet");
          }
        };
    rig.turn(
        "x",
        x ->
            IntStream.range(0, 200)
                .forEach(i -> x.timers.set("t" + i, Duration.ofMillis(20L * i))));

    for (int millis = 0; millis < 4500; millis += 50) {
      rig.passMillis(50);
      assertThat(rig.a.send(rig.get("x", _ -> "")).status).isEqualTo(200);
    }
    assertThat(rig.diary("x")).hasSize(200);
  }

  @Test
  void aBlockedObjectsTimersDoNotHoldUpItsNeighbours() {
    rig.turn("x", x -> IntStream.range(0, 40).forEach(i -> x.timers.set("t" + i, SECOND)));
    rig.turn("y", thing -> thing.timers.set("alarm", SECOND.multipliedBy(2)));
    rig.a.submit(rig.get("x", _ -> ""));
    Runnable worker = rig.stallWorker();
    rig.passMillis(3000);
    assertThat(rig.diary("y")).containsExactly("alarm");

    worker.run();
    rig.passMillis(4000);
    assertThat(rig.diary("x")).hasSize(40).doesNotHaveDuplicates();
  }

  @Test
  void aNewOwnerFindsATimerSetBelowTheSavedFloor() {
    Duration day = Duration.ofDays(1);
    rig.turn("x", x -> IntStream.range(0, 5000).forEach(i -> x.timers.set("t" + i, day)));
    rig.turn("x", thing -> thing.timers.set("soon", SECOND));
    rig.takeOver(rig.b);

    rig.passMillis(1010);

    assertThat(rig.diary("x")).containsExactly("soon");
  }

  @Test
  void distantTimersAreNotReadBackBeforeTheirTimeAndStillFireOnTime() {
    rig.passMillis(10);
    for (int i = 0; i < 200; i++) {
      String name = "t" + i;
      Duration delay = Duration.ofSeconds(60).plusMillis(i * 100L);
      rig.turn("x", thing -> thing.timers.set(name, delay));
    }
    for (int i = 0; i < 100; i++) {
      String name = "t" + i;
      rig.turn("x", thing -> thing.timers.cancel(name));
    }
    rig.store.scannedFrom.clear();

    rig.passMillis(55_000);
    assertThat(rig.store.scannedFrom).noneMatch(key -> key.isIn(Layout.WORK, Layout.WAKE.end()));

    rig.passMillis(14_950);
    for (int fired = 0; fired <= 100; fired++) {
      assertThat(rig.diary("x")).hasSize(fired);
      rig.passMillis(100);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void farMoreTimersThanFitInMemoryFireOnTimeThroughLaggingAppliesAndTakeovers(long seed) {
    var random = new Random(seed);
    var due = new HashMap<String, Long>();
    var fired = new ArrayList<String>();
    for (int step = 0; step < 3000; step++) {
      rig.log.applies = random.nextInt(8) == 0;
      for (int i = 0; i < 3; i++) {
        String name = "t" + random.nextInt(600);
        long delay = random.nextLong(1, random.nextBoolean() ? 100 : 5000);
        if (random.nextInt(4) == 0) {
          rig.turn("x", thing -> thing.timers.cancel(name));
          due.remove(name);
        } else {
          rig.turn("x", thing -> thing.timers.set(name, Duration.ofMillis(delay)));
          due.put(name, rig.wallMillis() + delay);
        }
      }
      if (random.nextInt(700) == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
      rig.passMillis(10);
      due.entrySet().removeIf(t -> t.getValue() < rig.wallMillis() && fired.add(t.getKey()));
      if (step % 100 == 99) {
        assertThat(rig.diary("x").stream().sorted()).isEqualTo(fired.stream().sorted().toList());
      }
    }
  }
}
