package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both followers' disks take longer over a sync than a first claim may last. */
class SlowSyncStoriesTest extends Stories {
  @ParameterizedTest(name = "a sync takes {0} ms, and the owner returns: {1}")
  @CsvSource({"2600, true", "2600, false", "5000, true", "5000, false"})
  void aTakeoverEndsAllTheSame(int syncMillis, boolean returns) {
    givenReplicas(3);
    List.of(b, c).forEach(it -> it.drive().slowSyncs(millis(syncMillis)));
    hold(a, 1);

    a.kill();
    if (returns) {
      a.start();
    }

    Errand hold = show.hold(Provider.APPROVED + "ann", List.of(2), null, true).persist();
    assertThat(world.scheduler.runUntil(() -> hold.outcome().isPresent(), seconds(60))).isTrue();
    List.of(b, c).forEach(it -> it.drive().slowSyncs(0));
    itEndsWell();
  }
}
