package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The properties {@code forum.from} and {@code forum.seeds} choose a longer sweep. */
class ForumSimulationTest {
  @Test
  void socketsAndWaitingRepliesKeepTheirPromisesThroughAStorm() throws InterruptedException {
    long from = Long.getLong("forum.from", 1);
    long seeds = Long.getLong("forum.seeds", 30);
    var sweep = new Sweep(ForumSimulation::run, from, seeds, new Options(true, null, false), 5);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
