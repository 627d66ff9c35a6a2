package dev.holdfast.runtime.work.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer throws while its owner's clock is an hour ahead, and the clock is then put right. */
class CorrectedClockTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestNeitherPassesItNorWaitsForTheHour(boolean changesOwner) {
    throwAhead(changesOwner);

    Rig.Answer read = rig.owner().send(rig.get("x", Thing::diary));
    rig.passMillis(100);

    assertThat(read.body).isEqualTo("[\"close\"]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsTriedAgainUnaskedAndNoOtherTimerMoves(boolean changesOwner) {
    throwAhead(changesOwner);
    var fired = new ArrayList<String>();
    rig.onLine = fired::add;

    rig.passMillis(10_000);

    assertThat(fired).containsExactly("close");
    assertThat(rig.store.countTimers()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasDueOnlyByTheWrongClockWaitsForItsOwnTime(boolean changesOwner) {
    rig.poison.add("soon");
    rig.turn("x", thing -> thing.timers.set("soon", Duration.ofSeconds(45)));
    throwAhead(changesOwner);

    rig.passMillis(44_000);
    assertThat(rig.diary("x")).containsExactly("close");
    rig.passMillis(1000);
    assertThat(rig.diary("x")).containsExactly("close", "soon");
  }

  @Test
  void moreThanOneTurnLooksAtAreAllTriedAgain() {
    List<String> names = IntStream.range(0, 600).mapToObj(i -> "t" + i).toList();
    rig.poison.addAll(names);
    rig.turn("x", thing -> names.forEach(it -> thing.timers.set(it, Duration.ofMillis(10))));
    rig.wallOffsetMillis += HOUR_MILLIS;
    rig.passMillis(500);
    rig.wallOffsetMillis -= HOUR_MILLIS;
    rig.poison.clear();

    rig.passMillis(20_000);

    assertThat(rig.diary("x")).containsExactlyInAnyOrderElementsOf(names);
  }

  private void throwAhead(boolean changesOwner) {
    rig.poison.add("close");
    rig.turn("x", thing -> thing.timers.set("close", Duration.ofMillis(10)));
    rig.turn("x", thing -> thing.timers.set("later", Duration.ofHours(2)));
    rig.wallOffsetMillis += HOUR_MILLIS;
    rig.passMillis(500);
    rig.wallOffsetMillis -= HOUR_MILLIS;
    if (changesOwner) {
      rig.takeOver(rig.b);
    }
    rig.poison.clear();
  }
}
