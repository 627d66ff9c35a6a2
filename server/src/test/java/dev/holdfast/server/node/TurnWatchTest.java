package dev.holdfast.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnWatchTest {
  private static final long DEADLINE_NANOS = SECONDS.toNanos(10);

  @Test
  void aThirdFailureIsTooManyWhereNoneFailedBefore() {
    var watch = new TurnWatch(turns(900, 0), turns(1_000, 0), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(50_000, 2))).isEmpty();
    assertThat(watch.complaint(turns(50_000, 3))).isPresent();
  }

  @Test
  void failuresThatBeganShortlyBeforeAreNotHeldAgainstTheNewJar() {
    var watch = new TurnWatch(turns(1_000_000, 0), turns(1_001_000, 100), DEADLINE_NANOS);

    assertThat(watch.complaint(turns(1_002_000, 220))).isEmpty();
    assertThat(watch.complaint(turns(1_002_000, 600))).isPresent();
  }

  @Test
  void aSlowTurnIsWaitedForAndOneThatOutlastsItsDeadlineIsTooMany() {
    var watch = new TurnWatch(stuck(), stuck(), DEADLINE_NANOS);

    assertThat(watch.isOver(stuck(), SECONDS.toNanos(2))).isFalse();
    assertThat(watch.isOver(stuck(8), SECONDS.toNanos(9))).isFalse();
    assertThat(watch.complaint(stuck(8))).isEmpty();
    assertThat(watch.isOver(stuck(2), SECONDS.toNanos(9))).as("it began later").isTrue();
    assertThat(watch.complaint(stuck(11)).orElseThrow()).contains("hung", "till/11");
  }

  @Test
  void turnsThatHungBeforeAreNotHeldAgainstTheNewJarEither() {
    var watch = new TurnWatch(stuck(), stuck(60), DEADLINE_NANOS);

    assertThat(watch.isOver(stuck(2, 3, 4), SECONDS.toNanos(4))).isTrue();
    assertThat(watch.complaint(stuck(11, 12, 13))).isEmpty();
    assertThat(watch.complaint(stuck(11, 12, 13, 14))).isPresent();
  }

  private static Turns turns(long all, long failed) {
    return new Turns(all, failed, List.of());
  }

  private static Turns stuck(int... seconds) {
    return new Turns(
        0,
        0,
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
