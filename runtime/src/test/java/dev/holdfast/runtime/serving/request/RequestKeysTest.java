package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestKeysTest {
  private final Rig rig = new Rig();
  private final ObjectRequest increment = rig.post("x", thing -> thing.count.next());
  private final ObjectRequest claim =
      rig.post(
          "x", x -> x.label.get().isEmpty() ? Reply.problem(409, "no", "No.") : x.count.next());

  @Test
  void aRequestThatAnotherJarRoutedDifferentlyIsNeitherRefusedNorRemembered() {
    ObjectRequest change = rig.post("x", thing -> thing.count.next()).withKey("k", true);
    String ofAnotherObject = rig.post("y", thing -> thing.count.next()).target();

    for (String target : List.of("/no/such/route/here/at/all", ofAnotherObject)) {
      var stray = new ObjectRequest(change.object(), "POST", target, change.body(), "k", true);
      assertThat(rig.outsider.send(stray).status).isEqualTo(503);
    }

    assertThat(rig.a.send(change).body).isEqualTo("1");
  }

  @Test
  void aChangeWhoseReplyIsTooLargeToKeepFailsAndChangesNothing() {
    ObjectRequest wordy = rig.post("x", x -> x.count.next() + "a".repeat(5_000_000));

    assertThat(rig.outsider.send(wordy.withKey("k", true)).status).isEqualTo(500);
    rig.takeOver(rig.b);

    assertThat(rig.outsider.send(wordy.withKey("k", true)).status).isEqualTo(500);
    assertThat(rig.b.send(increment).body).isEqualTo("1");
  }

  @Test
  void aRepeatGetsTheFirstAnswerOnAnyNodeAfterATakeover() {
    rig.a.send(increment.withKey("k", false));
    rig.a.send(increment);
    rig.takeOver(rig.b);

    assertThat(rig.outsider.send(increment.withKey("k", false)).body).isEqualTo("1");
    assertThat(rig.b.send(increment).body).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 5_000})
  void aBusyObjectKnowsEveryKeyWhoeverWroteIt(int inherited) {
    for (int i = 0; i < inherited; i++) {
      rig.a.send(increment.withKey("k" + i, false));
    }
    rig.takeOver(rig.b);
    int all = inherited + 400;
    for (int i = inherited; i < all; i++) {
      rig.b.send(increment.withKey("k" + i, false));
    }

    for (int i = 0; i < all; i++) {
      assertThat(rig.b.send(increment.withKey("k" + i, false)).body).isEqualTo("" + (i + 1));
    }
  }

  @Test
  void aReplayedAnswerWaitsForTheFirstAttemptsWrite() {
    rig.log.syncs = false;
    rig.a.send(increment.withKey("k", false));

    assertThat(rig.a.send(increment.withKey("k", true)).status).isZero();
  }

  @Test
  void aKeyBelongsToOneRequestOfOneObject() {
    rig.a.send(increment.withKey("k", false));
    var otherBody =
        new ObjectRequest(increment.object(), "POST", increment.target(), new byte[1], "k", false);

    assertThat(rig.a.send(otherBody).body).contains("key_reused");
    assertThat(rig.a.send(claim.withKey("k", false)).status).isEqualTo(422);
    assertThat(rig.a.send(rig.post("y", y -> y.count.next()).withKey("k", false)).status)
        .isEqualTo(200);
  }

  @Test
  void aRefusalOfARequestWithoutAKeyIsNoWrite() {
    assertThat(rig.outsider.send(claim).status).isEqualTo(409);

    assertThat(rig.log.length()).isZero();
  }

  @Test
  void aKeptRefusalCostsLittleMoreThanItsKey() {
    keepARefusalUnderEachOfTwoOwners();

    int label = Layout.labelOf(increment.object()).length;
    assertThat(rig.log.bytesOfLastEntry() - label).isLessThan(32 + 37);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aKeptRefusalCostsLittleMoreThanItsKeyEvenWithItsLabel() {
    keepARefusalUnderEachOfTwoOwners();

    assertThat(rig.log.bytesOfLastEntry())
        .as("the known bug is gone")
        .isGreaterThanOrEqualTo(32 + 45);
    Assumptions.abort("known bug: journal/bugs/limits-that-the-new-engine-misses.md");
  }

  @Test
  void refusalsOfAnyShapeComeBackByteForByteThroughTakeoversAndGenerations() {
    var random = new Random(1);
    var bodies = new LinkedHashMap<ObjectRequest, String>();
    var runs = new AtomicInteger();
    for (int minute = 1; minute <= 180; minute++) {
      for (int i = 0; i < 5; i++) {
        Reply.Problem problem =
            Reply.problem(
                400 + random.nextInt(3),
                "code".repeat(random.nextInt(4)),
                "é".repeat(random.nextInt(3)) + random.nextInt(20));
        ObjectRequest request =
            rig.post("x", _ -> problem.with("run", runs.incrementAndGet()))
                .withKey(minute + "/" + i, true);
        bodies.put(request, rig.outsider.send(request).body);
      }
      rig.leap(Duration.ofMinutes(1));
      if (minute % 45 == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
        bodies.forEach(
            (request, body) -> assertThat(rig.outsider.send(request).body).isEqualTo(body));
        bodies.clear();
      }
    }
  }

  @Test
  void aRefusalBindsAnAttemptThatArrivesLater() {
    assertThat(rig.a.send(claim.withKey("k", true)).status).isEqualTo(409);
    rig.turn("x", thing -> thing.label.set("free"));

    assertThat(rig.a.send(claim.withKey("k", false)).status).isEqualTo(409);
  }

  @Test
  void soDoesAFailure() {
    ObjectRequest fragile = rig.post("x", thing -> thing.label.get().orElseThrow());
    assertThat(rig.a.send(fragile.withKey("k", true)).status).isEqualTo(500);
    rig.turn("x", thing -> thing.label.set("there"));

    assertThat(rig.a.send(fragile.withKey("k", false)).status).isEqualTo(500);
  }

  @Test
  void aRepeatWhoseTurnFailsStillGetsTheFirstAnswerAndLeavesItInPlace() {
    rig.a.send(increment.withKey("k", true));
    rig.takeOver(rig.b);
    var reads = new AtomicInteger();
    rig.store.beforeGet =
        key -> {
          if (key.isIn(Layout.REQUEST_KEYS, Layout.REQUEST_KEYS_END)
              && reads.incrementAndGet() == 1) {
            throw new OutOfMemoryError("while the kept answer is read");
          }
        };

    assertThat(rig.b.send(increment.withKey("k", true)).body).isEqualTo("1");
    assertThat(rig.b.send(increment.withKey("k", true)).body).isEqualTo("1");
    assertThat(reads).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {407, 421, 425, 429})
  void aHandlerCannotAnswerWithAStatusThatHttpClientsActOn(int status) {
    ObjectRequest request =
        rig.post("x", thing -> Reply.problem(status, "mine", "Turn " + thing.count.next()));

    assertThat(rig.a.send(request).status).isEqualTo(500);
    assertThat(rig.a.send(increment).body).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 64, 67, 68, 69, 135})
  void aKeyLivesAnHourWhateverTheWallClockDoes(int minutesBefore) {
    for (int minute = 0; minute < minutesBefore; minute++) {
      rig.turn("y", thing -> thing.count.next());
      rig.leap(Duration.ofMinutes(1));
    }
    rig.a.send(increment.withKey("k", false));
    for (int minute = 0; minute < 60; minute++) {
      rig.wallOffsetMillis += Duration.ofDays(1).toMillis();
      rig.leap(Duration.ofMinutes(1));
    }
    rig.takeOver(rig.b);

    assertThat(rig.b.send(increment.withKey("k", true)).body).isEqualTo("1");
  }

  @Test
  void keysGoAwayEvenIfNoOwnerLastsAnHourAndThenTheShardFallsQuiet() {
    rig.a.send(increment.withKey("k", false));
    for (int minute = 1; minute <= 180; minute++) {
      rig.leap(Duration.ofMinutes(1));
      if (minute % 20 == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
    }
    assertThat(rig.store.countRequestKeys()).isZero();

    rig.leap(Duration.ofHours(5));
    assertThat(rig.log.length()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 220})
  void keysLiveAnHourAndGoAwayThoughOwnersLastOnlySoManySeconds(int ownership) {
    rig.a.send(increment.withKey("k", false));
    for (int second = 1; second <= 5 * 3600; second++) {
      rig.leap(Duration.ofSeconds(1));
      if (second % ownership == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
      if (second == 3600) {
        assertThat(rig.outsider.send(increment.withKey("k", true)).body).isEqualTo("1");
      }
    }

    assertThat(rig.store.countRequestKeys()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3000})
  void andAlsoIfNoOwnerLastsOverSoManyMillis(int ownership) {
    rig.a.send(increment.withKey("k", false));
    for (int millis = 100; millis <= 5 * 3600_000; millis += 100) {
      rig.leap(Duration.ofMillis(100));
      if (millis % ownership == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
      if (millis == 3600_000) {
        assertThat(rig.outsider.send(increment.withKey("k", true)).body).isEqualTo("1");
      }
    }

    assertThat(rig.store.countRequestKeys()).isZero();
  }

  @Test
  void andEvenIfEachOwnerIsGoneBeforeItsFirstSave() {
    rig.a.send(increment.withKey("k", false));
    for (int millis = 0; millis < 5 * 3600_000; millis += 50) {
      rig.leap(Duration.ofMillis(50));
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      if (millis == 2 * 3600_000) {
        assertThat(rig.outsider.send(increment.withKey("k", true)).body).isEqualTo("1");
      }
    }

    assertThat(rig.store.countRequestKeys()).isZero();
  }

  private ObjectRequest taken(long version) {
    Reply taken =
        Reply.problem(409, "seat_taken", "A seat is taken, so none was held.")
            .with("version", version);
    return rig.post("x", _ -> taken);
  }

  private void keepARefusalUnderEachOfTwoOwners() {
    rig.a.send(taken(100_000).withKey("a".repeat(32), true));
    rig.takeOver(rig.b);
    rig.b.send(taken(234_567).withKey("b".repeat(32), true));
  }
}
