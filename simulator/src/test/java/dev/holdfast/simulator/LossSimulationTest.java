package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossSimulationTest {
  @Test
  void messagesSentAfterAnAcceptedLossArriveOnceAndInOrder() throws InterruptedException {
    var sweep = new Sweep(LossSimulation::run, 1, 40, new Options(false, null, false), 1);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
