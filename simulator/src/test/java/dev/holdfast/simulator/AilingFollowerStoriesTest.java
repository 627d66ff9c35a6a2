package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hot show is on three of four large nodes, and one of its followers is starved. */
class AilingFollowerStoriesTest extends Stories {
  private Machine follower;
  private Machine spare;

  @BeforeEach
  void givenAHotShowWithAStarvedFollower() {
    givenMachines(9, 3, 6);
    List<Machine> large = machines().subList(5, 9);
    large.forEach(machine -> world.cluster.coordinator().setCapacity(machine.id(), 4));
    machines().forEach(Machine::start);
    givenTheShow();
    a.node().orElseThrow().post(node -> node.replicator().expect(0, 20_000, seconds(600)));
    pass(seconds(10));
    assertThat(large.stream().filter(this::isMember)).hasSize(3);
    spare = large.stream().filter(it -> !isMember(it)).findFirst().orElseThrow();
    follower = large.stream().filter(it -> it != spare && it != owner()).findFirst().orElseThrow();
    starve(follower);
  }

  @Test
  void aSteadyEqualTakesItsSeatAfterTheGracePeriod() {
    long epoch = record().epoch();
    pass(settings.repairGraceNanos() - seconds(1));
    assertThat(isMember(spare)).isFalse();

    pass(seconds(6));
    assertThat(record().members()).contains(spare.id()).doesNotContain(follower.id());
    assertThat(record().epoch()).isEqualTo(epoch);
    itEndsWell();
  }

  @Test
  void itKeepsItsSeatIfThatOneIsStarvedToo() {
    starve(spare);
    long version = record().version();

    pass(2 * settings.repairGraceNanos());
    assertThat(record().version()).isEqualTo(version);
  }

  private boolean isMember(Machine machine) {
    return record().members().contains(machine.id());
  }

  private static void starve(Machine machine) {
    machine.node().orElseThrow().post(node -> node.replicator().setStarved(true));
  }
}
