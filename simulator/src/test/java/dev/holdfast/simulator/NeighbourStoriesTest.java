package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One shard's trouble must not use up what its node keeps for all the others. */
class NeighbourStoriesTest extends Stories {
  private int buyers;

  @Test
  void tailsThatNoMajorityHasLeaveRoomForAShardThatHasOne() {
    settings = Tuning.with(settings, "unappliedBytesMax", 20_000L);
    shards = 6;
    givenReplicas(3);
    List<BoxOffice> shows = IntStream.range(0, shards).mapToObj(this::showIn).toList();

    Withheld lost = withhold(acks(ack -> ack.shard() != 0));
    for (int seat = 0; seat < 50; seat++) {
      for (BoxOffice stuck : shows.subList(1, shards)) {
        buy(stuck, seat, a);
      }
      pass(millis(2));
    }
    pass(millis(100));

    assertThat(answer(buy(shows.getFirst(), 0, a)).status()).isEqualTo(201);
    lost.stop();
    itEndsWell();
  }

  @Test
  void requestsForAShardWithNoMajorityDoNotPileUpUntilItsOwnerIsFull() {
    limits = Tuning.with(limits, "nodeWaitingBytes", 100_000L);
    shards = 6;
    givenReplicas(3);
    BoxOffice stuck = showIn(0);
    BoxOffice healthy =
        showIn(
            IntStream.range(1, shards)
                .filter(shard -> world.cluster.candidateOf(shard).orElseThrow() == a)
                .findFirst()
                .orElseThrow());

    Withheld lost = withhold(acks(ack -> ack.shard() == 0));
    for (int i = 0; i < 400; i++) {
      stuck.readCounts().sendTo(b);
      pass(millis(100));
    }

    assertThat(answer(buy(healthy, 0, a)).status()).isEqualTo(201);
    Errand waiting = buy(stuck, 0, b);
    assertUnanswered(waiting);
    lost.stop();
    assertThat(answer(waiting).status()).isEqualTo(201);
    itEndsWell();
  }

  private BoxOffice showIn(int shard) {
    String id =
        Stream.iterate(0, n -> n + 1)
            .map(n -> "show" + n)
            .filter(name -> world.cluster.shardOf(new ObjectAddress("show", name)) == shard)
            .findFirst()
            .orElseThrow();
    BoxOffice office = world.addShow(id, 1000, 0, 3_600_000);
    answer(office.create(() -> {}).persist());
    return office;
  }

  private Errand buy(BoxOffice office, int seat, Machine node) {
    return office.hold(Provider.APPROVED + ++buyers, List.of(seat), null, true).sendTo(node);
  }
}
