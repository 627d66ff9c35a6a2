package dev.holdfast.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.server.metrics.Outcomes.Tally;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnWatchTest {
  private static final long DEADLINE_NANOS = SECONDS.toNanos(10);
  private static final Tally NONE = new Tally(0, 0);

  @Test
  void aThirdFailureIsTooManyWhereNoneFailedBefore() {
    var watch = new TurnWatch(turns(0, 0), turns(900, 0), turns(1_000, 0), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(50_000, 2))).isEmpty();
    assertThat(watch.complaint(turns(50_000, 3))).isPresent();
  }

  @Test
  void afterItsTrialAJarIsProvedByThreeSuccessesAndUndoneOnlyIfMostTurnsFail() {
    var watch = new TurnWatch(turns(0, 0), turns(0, 0), turns(0, 0), DEADLINE_NANOS);

    assertThat(TurnWatch.proves(turns(0, 0), turns(2, 0))).isFalse();
    assertThat(TurnWatch.proves(turns(0, 0), turns(3, 0))).isTrue();
    assertThat(watch.lateComplaint(turns(0, 0), turns(2, 2))).isEmpty();
    assertThat(watch.lateComplaint(turns(0, 0), turns(10, 5))).isEmpty();
    assertThat(watch.lateComplaint(turns(0, 0), turns(10, 6))).isPresent();
    assertThat(TurnWatch.proves(turns(0, 0), turns(10, 6))).isFalse();
  }

  @Test
  void orIfAThirdTurnHangsButNotForWhatStrangersCanDo() {
    var watch = new TurnWatch(stuck(), stuck(), stuck(), DEADLINE_NANOS);

    assertThat(watch.lateComplaint(stuck(), stuck(9, 11, 12))).isEmpty();
    assertThat(watch.lateComplaint(stuck(), stuck(11, 12, 13)).orElseThrow()).contains("hung");
    assertThat(watch.lateComplaint(stuck(), new Turns(NONE, NONE, new Tally(9, 9), List.of())))
        .isEmpty();
  }

  @Test
  void failuresThatBeganShortlyBeforeAreNotHeldAgainstTheNewJar() {
    var watch =
        new TurnWatch(turns(0, 0), turns(1_000_000, 0), turns(1_001_000, 100), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(1_002_000, 220))).isEmpty();
    assertThat(watch.complaint(turns(1_002_000, 600))).isPresent();
  }

  @Test
  void aSlowTurnIsWaitedForAndOneThatOutlastsItsDeadlineIsTooMany() {
    var watch = new TurnWatch(turns(0, 0), stuck(), stuck(), DEADLINE_NANOS);

    assertThat(watch.isOver(stuck(), SECONDS.toNanos(2))).isFalse();
    assertThat(watch.isOver(stuck(8), SECONDS.toNanos(9))).isFalse();
    assertThat(watch.complaint(stuck(8))).isEmpty();
    assertThat(watch.isOver(stuck(2), SECONDS.toNanos(9))).as("it began later").isTrue();
    assertThat(watch.complaint(stuck(11)).orElseThrow()).contains("hung", "till/11");
  }

  @Test
  void turnsThatHungBeforeAreNotHeldAgainstTheNewJarEither() {
    var watch = new TurnWatch(turns(0, 0), stuck(), stuck(60), DEADLINE_NANOS);

    assertThat(watch.isOver(stuck(2, 3, 4), SECONDS.toNanos(4))).isTrue();
    assertThat(watch.complaint(stuck(11, 12, 13))).isEmpty();
    assertThat(watch.complaint(stuck(11, 12, 13, 14))).isPresent();
  }

  @Test
  void failuresOfAJarThatHasGoneExcuseNothing() {
    var counts = new AtomicReference<>(turns(0, 0));
    var recent = new RecentTurns(counts::get);
    counts.set(turns(1_500, 1_500));
    recent.forget();
    counts.set(turns(2_200, 1_500));

    var watch = new TurnWatch(recent.oldest(), recent.sample(), recent.sample(), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(2_210, 1_510))).isPresent();
  }

  @Test
  void aJarThatAlwaysFailsIsWorseThanOneThatOftenDid() {
    var watch = new TurnWatch(turns(0, 0), turns(0, 0), turns(100, 50), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(200, 110))).isEmpty();
    assertThat(watch.complaint(turns(200, 150))).isPresent();
  }

  @Test
  void feedsAndTheAuthenticatorAreJudgedApartFromTurns() {
    var watch = new TurnWatch(turns(0, 0), turns(0, 0), turns(0, 0), DEADLINE_NANOS);
    var many = new Tally(100_000, 0);
    var failing = new Tally(3, 3);

    assertThat(watch.complaint(new Turns(many, failing, many, List.of())).orElseThrow())
        .contains("feeds");
    assertThat(watch.complaint(new Turns(many, many, failing, List.of())).orElseThrow())
        .contains("authenticator");
  }

  @Test
  void aNodeThatHadTurnsWaitsForSomeButNotForEver() {
    var watch = new TurnWatch(turns(0, 0), turns(20, 0), turns(20, 0), DEADLINE_NANOS);
    var quiet = new TurnWatch(turns(20, 0), turns(20, 0), turns(20, 0), DEADLINE_NANOS);

    assertThat(watch.awaitsTurns(turns(21, 0), SECONDS.toNanos(4))).isTrue();
    assertThat(watch.awaitsTurns(turns(23, 0), SECONDS.toNanos(4))).isFalse();
    assertThat(watch.awaitsTurns(turns(21, 0), SECONDS.toNanos(11))).isFalse();
    assertThat(quiet.awaitsTurns(turns(20, 0), SECONDS.toNanos(4))).isFalse();
  }

  private static Turns turns(long all, long failed) {
    return new Turns(new Tally(all, failed), NONE, NONE, List.of());
  }

  private static Turns stuck(int... seconds) {
    return new Turns(
        NONE,
        NONE,
        NONE,
        IntStream.of(seconds)
            .mapToObj(it ->
                new StoppedObject(
                    new ObjectAddress("till", Integer.toString(it)),
                    StoppedObject.Cause.STUCK,
                    "POST",
                    SECONDS.toNanos(it)))
            .toList());
  }
}
