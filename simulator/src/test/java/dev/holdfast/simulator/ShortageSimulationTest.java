package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The properties {@code shortage.from} and {@code shortage.seeds} choose a longer sweep. */
class ShortageSimulationTest {
  @Test
  void everyPromiseIsKeptWhileDisksRunOutInAStorm() throws InterruptedException {
    var sweep =
        new Sweep(
            Simulation::runShortOfDisk,
            Long.getLong("shortage.from", 1),
            Long.getLong("shortage.seeds", 40),
            new Options(true, null, false),
            5);

    assertThat(sweep.run(Runtime.getRuntime().availableProcessors(), _ -> {}).failures()).isEmpty();
  }
}
