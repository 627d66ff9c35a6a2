package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.world.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The write-ahead log stays bounded, whatever befalls the node that writes it. */
class LogStoriesTest extends Stories {
  @Test
  void restartsDoNotPileUpTheLog() {
    givenReplicas(3);
    long afterOneRun = 0;
    for (int run = 0; run < 6; run++) {
      IntStream.range(50 * run, 50 * run + 50).forEach(seat -> hold(a, seat));
      pass(seconds(1));
      afterOneRun = run == 0 ? logBytes(b) : afterOneRun;
      assertThat(logBytes(b)).isLessThan(afterOneRun * 3 / 2);

      machines().forEach(Machine::kill);
      machines().forEach(Machine::start);
      await(() -> world.cluster.service(0).isPresent() && a.node().isPresent());
    }
    itEndsWell();
  }

  @Test
  void aNodeWhoseCheckpointNeverEndsStopsWritingAndMakesWay() {
    settings = Tuning.with(settings, "checkpointBytes", 4096L);
    givenReplicas(3);
    a.drive().stallTables();
    IntStream.range(0, 100).forEach(seat -> hold(b, seat));

    awaitOwnerOtherThan(a);
    long bytes = logBytes(a);
    IntStream.range(100, 300).forEach(seat -> hold(b, seat));

    assertThat(logBytes(a) - bytes).isLessThan(settings.checkpointBytes());
    itEndsWell();
  }

  @Test
  void aSlowCheckpointHoldsUpNothingWhileTheLogIsShort() {
    settings = Tuning.with(settings, "checkpointBytes", 64L << 10);
    givenReplicas(3);
    machines().forEach(machine -> machine.drive().stallTables());
    int seat = 0;
    while (logBytes(a) < 2 * settings.checkpointBytes()) {
      hold(a, seat++);
    }

    pass(seconds(20));

    hold(a, seat);
    assertThat(record().epoch()).isEqualTo(1);
    itEndsWell();
  }

  private static long logBytes(Machine machine) {
    return machine.folder().logBytes();
  }
}
