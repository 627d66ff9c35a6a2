package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.message.Message;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard with nothing to do is not ticked, and must still notice whatever concerns it. */
class IdleShardStoriesTest extends Stories {
  @BeforeEach
  void givenManyQuietShards() {
    shards = 600;
    givenNodes(3, 3, 0);
    hold(a, 0);
    pass(seconds(15));
  }

  @Test
  void hardlyAnyIsAwake() {
    assertThatAllRest();
  }

  @Test
  void norWhileANodeStaysAway() {
    c.kill();
    pass(seconds(60));

    assertThatAllRest();
  }

  @Test
  void aSilentOwnerLosesThemAll() {
    a.pause();

    assertThat(timeUntil(() -> servedBy(b) + servedBy(c) == shards))
        .isLessThan(settings.silenceNanos() + millis(150));
    itEndsWell();
  }

  @Test
  void soDoesOneThatIsHeardAndHearsNobody() {
    world.cluster.network().cut(b.id(), a.id(), Cut.DROPS);
    world.cluster.network().cut(c.id(), a.id(), Cut.DROPS);

    assertThat(timeUntil(() -> servedBy(b) + servedBy(c) == shards))
        .isLessThan(2 * settings.silenceNanos() + millis(400));
    itEndsWell();
  }

  @Test
  void followersThatDoubtedInVainHearTheirOwnerAgain() {
    Withheld heartbeats = withhold(from(a).and(to(b)).and(any(Message.Heartbeat.class)));
    pass(seconds(2));
    assertThat(heardBy(b)).isEqualTo(servedBy(c));

    heartbeats.stop();

    assertThat(timeUntil(() -> heardBy(b) == servedBy(a) + servedBy(c))).isLessThan(millis(300));
  }

  @Test
  void aFollowerIsSentWhatItMissedAsSoonAsItIsBack() {
    int shard = shardOf("gala");
    Machine owner = ownerOf(shard);
    Machine away = owner == c ? b : c;
    partition(away);
    loseCoordinator(away);
    hold(owner, 1);
    pass(seconds(12));
    assertThat(endAt(away, shard)).isLessThan(endAt(owner, shard));

    heal();

    assertThat(timeUntil(() -> endAt(away, shard) == endAt(owner, shard))).isLessThan(seconds(1));
    itEndsWell();
  }

  @Test
  void theShardThatIsInUseIsTakenOverFirst() {
    String name =
        IntStream.range(0, 1000)
            .mapToObj(it -> "late" + it)
            .filter(it -> shardOf(it) > shards - 30)
            .findFirst()
            .orElseThrow();
    int shard = shardOf(name);
    answer(world.addShow(name, 10, 0, 60_000).create(() -> {}).persist());
    pass(millis(500));
    Machine dead = ownerOf(shard);
    List<Integer> orphans =
        IntStream.range(0, shards).filter(it -> ownerOf(it) == dead).boxed().toList();

    dead.kill();
    await(() -> ownerOf(shard) != dead);

    assertThat(orphans.stream().filter(it -> ownerOf(it) == dead))
        .hasSizeGreaterThan(orphans.size() / 2);
  }

  private void assertThatAllRest() {
    for (int look = 0; look < 100; look++) {
      pass(millis(33));
      assertThat(world.cluster.nodes())
          .allSatisfy(node -> {
            assertThat(node.replicator().awakeCount()).isLessThan(2);
            assertThat(node.shards().awakeCount()).isLessThan(2);
          });
    }
  }

  private long timeUntil(BooleanSupplier condition) {
    long began = world.scheduler.now();
    while (!condition.getAsBoolean() && world.scheduler.now() - began < seconds(20)) {
      pass(millis(5));
    }
    return world.scheduler.now() - began;
  }

  private int shardOf(String name) {
    return world.cluster.shardOf(new ObjectAddress("show", name));
  }

  private Machine ownerOf(int shard) {
    return world.cluster.machine(world.cluster.coordinator().record(shard).owner().node());
  }

  private static long endAt(Machine machine, int shard) {
    return machine.status(shard).orElseThrow().end().position();
  }

  private static int servedBy(Machine machine) {
    return machine.node().orElseThrow().shards().served().size();
  }

  private static long heardBy(Machine machine) {
    return machine.node().orElseThrow().replicator().status().stream()
        .filter(ShardStatus::hearsOwner)
        .count();
  }
}
