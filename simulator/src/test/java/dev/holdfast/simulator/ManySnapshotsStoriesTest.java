package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.LossAcceptor;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** New disks need snapshots of far more shards than the four that a node sends to each at once. */
class ManySnapshotsStoriesTest extends Stories {
  private static final int PLACES = 4;

  private String hold;

  @BeforeEach
  void haveManyShards() {
    shards = 240;
    settings = Tuning.with(settings, "batchBytes", PLACES << 9);
    givenNodes(3, 3, 0);
    hold = hold(a, 14);
    pass(seconds(1));
  }

  @Test
  void ownersThatWaitToSendOneRest() {
    withhold(any(Message.SnapshotPart.class));
    c.kill();
    c.wipeDisk();
    c.start();
    pass(seconds(8));

    assertThat(awakeOn(a)).isBetween(1, 2 * PLACES);
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void soDoThoseOfShardsThatAreShutAfterALoss() {
    withhold(any(Message.SnapshotPart.class));
    acceptLossOfAllButA();
    pass(seconds(8));

    assertThat(awakeOn(a)).isBetween(1, 4 * PLACES);
    itEndsWell();
  }

  @Test
  void aShardWithARequestOpensBeforeThoseThatWereAheadOfIt() {
    Withheld parts = withhold(any(Message.SnapshotPart.class));
    acceptLossOfAllButA();
    pass(seconds(8));
    Errand read = read(b, 14);
    pass(millis(300));

    parts.release();

    assertThat(answer(read).json().required("hold").stringValue()).isEqualTo(hold);
    assertThat(IntStream.range(0, shards).filter(it -> world.cluster.service(it).isPresent()))
        .hasSizeLessThanOrEqualTo(4 * PLACES);
    itEndsWell();
  }

  private void acceptLossOfAllButA() {
    machines().forEach(Machine::kill);
    List.of(b, c).forEach(Machine::wipeDisk);
    machines().forEach(Machine::start);
    pass(seconds(2));
    for (int shard = 0; shard < shards; shard++) {
      new LossAcceptor(world.cluster).accept(shard, machines());
    }
  }

  private static int awakeOn(Machine machine) {
    return machine.node().orElseThrow().replicator().awakeCount();
  }
}
