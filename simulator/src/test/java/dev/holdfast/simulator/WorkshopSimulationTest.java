package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The properties {@code workshop.from} and {@code workshop.seeds} choose a longer sweep. */
class WorkshopSimulationTest {
  @Test
  void objectsThatUseTheirContextAtRandomMatchAModelThroughAStorm() throws InterruptedException {
    long from = Long.getLong("workshop.from", 1);
    long seeds = Long.getLong("workshop.seeds", 40);
    var sweep = new Sweep(WorkshopSimulation::run, from, seeds, new Options(true, null, false), 5);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
