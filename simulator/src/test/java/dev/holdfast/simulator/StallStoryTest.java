package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The whole cluster stands still, as it does on one overloaded machine, and keeps its owners. */
class StallStoryTest extends Stories {
  @Test
  void aReadThatWaitedThroughItDoesNotFindAnOverdueHold() {
    assertThat(holderAfterAStall(false)).isNull();
  }

  @Test
  void unlessAnAttemptMetTheStallAndPutItsChargeInDoubt() {
    assertThat(holderAfterAStall(true)).isNotNull();
  }

  private String holderAfterAStall(boolean meetsAnAttempt) {
    givenReplicas(3);
    show = world.addShow("quick", 10, 0, 1500);
    answer(show.create(() -> {}).persist());
    answer(show.hold(Provider.UNDECIDED + "ann", List.of(1), null, true).sendTo(a));
    pass(millis(300));
    await(() -> a.node().orElseThrow().hasAttemptUnderWay() == meetsAnAttempt);
    machines().forEach(Machine::pause);
    pass(seconds(3));
    Errand read = read(a, 1);
    pass(millis(10));

    machines().forEach(Machine::resume);

    return answer(read).json().required("hold").stringValue(null);
  }
}
