package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadSimulationTest {
  @Test
  void theBacklogDrainsAfterEveryFault() throws InterruptedException {
    var sweep = new Sweep(LoadSimulation::run, 1, 20, new Options(false, null, false), 1);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
