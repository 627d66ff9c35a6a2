package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The properties {@code workshop.from} and {@code workshop.seeds} choose a longer sweep. */
class WorkshopSimulationTest {
  @Test
  void objectsThatUseTheirContextAtRandomMatchAModelThroughAStorm() throws InterruptedException {
    sweep(WorkshopSimulation::run, 40);
  }

  @Test
  void andWhileDisksKeepRunningOut() throws InterruptedException {
    sweep(WorkshopSimulation::runOutOfDisk, 20);
  }

  @Test
  void andThroughABackupInOneStormAndItsRestoreInAnother() throws InterruptedException {
    sweep(WorkshopSimulation::runWithRestore, 20);
  }

  @Test
  void andThroughARestoreIntoMoreShards() throws InterruptedException {
    sweep(
        (seed, options) -> WorkshopSimulation.runWithRestore(seed, options, 2 + (int) (seed & 3)),
        12);
  }

  private static void sweep(Sweep.Scenario scenario, long usualSeeds) throws InterruptedException {
    long from = Long.getLong("workshop.from", 1);
    long seeds = Long.getLong("workshop.seeds", usualSeeds);
    var sweep = new Sweep(scenario, from, seeds, new Options(true, null, false), 5);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
