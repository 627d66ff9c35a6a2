package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.node.TurnWatch.Turns;
import org.junit.jupiter.api.Test;

class TurnWatchTest {
  @Test
  void aThirdFailureIsTooManyWhereNoneFailedBefore() {
    var watch = new TurnWatch(new Turns(900, 0), new Turns(1_000, 0));

    assertThat(watch.complaint(new Turns(50_000, 2))).isEmpty();
    assertThat(watch.complaint(new Turns(50_000, 3))).isPresent();
  }

  @Test
  void failuresThatBeganShortlyBeforeAreNotHeldAgainstTheNewJar() {
    var watch = new TurnWatch(new Turns(1_000_000, 0), new Turns(1_001_000, 100));

    assertThat(watch.complaint(new Turns(1_002_000, 220))).isEmpty();
    assertThat(watch.complaint(new Turns(1_002_000, 600))).isPresent();
  }
}
