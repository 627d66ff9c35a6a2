package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both followers' disks take longer over a sync than a first claim may last. */
class SlowSyncStoriesTest extends Stories {
  @ParameterizedTest(name = "a sync takes {0} ms, and the owner returns: {1}")
  @CsvSource({"2600, true", "2600, false", "5000, true", "5000, false"})
  void aTakeoverEndsAllTheSame(int syncMillis, boolean returns) {
    givenReplicas(3);
    List.of(b, c).forEach(it -> it.drive().slowSyncs(millis(syncMillis)));
    hold(a, 1);

    a.kill();
    if (returns) {
      a.start();
    }

    Errand hold = show.hold(Provider.APPROVED + "ann", List.of(2), null, true).persist();
    assertThat(world.scheduler.runUntil(() -> hold.outcome().isPresent(), seconds(60))).isTrue();
    List.of(b, c).forEach(it -> it.drive().slowSyncs(0));
    itEndsWell();
  }

  @Test
  void evenIfOtherShardsKeepThoseDisksBusy() {
    assertThatBusyFollowersTakeOverAfter(Machine::kill);
  }

  @Test
  void andTheOwnerIsOnlyPaused() {
    assertThatBusyFollowersTakeOverAfter(Machine::pause);
  }

  @Test
  void butAnOwnerThatIsOnlyAsSlowAsTheyAreKeepsItsShard() {
    Machine first = keepSlowFollowersBusyThrough(it -> it.drive().slowSyncs(seconds(5)));

    assertThat(owner()).isSameAs(first);
    assertThat(record().epoch()).isOne();
  }

  private void assertThatBusyFollowersTakeOverAfter(Consumer<Machine> fault) {
    Machine dead = keepSlowFollowersBusyThrough(fault);

    assertThat(owner()).isNotSameAs(dead);
    assertThat(status(owner()).serving()).isTrue();
  }

  /** Returns the owner that the fault has struck. */
  private Machine keepSlowFollowersBusyThrough(Consumer<Machine> fault) {
    shards = 3;
    givenNodes(3, 3, 0);
    List<BoxOffice> shows =
        IntStream.range(0, 12)
            .mapToObj(i -> world.addShow("show" + i, 1000, 0, 3_600_000))
            .toList();
    shows.forEach(it -> answer(it.create(() -> {}).persist()));
    Machine dead = owner();
    List<Machine> slow = machines().stream().filter(it -> it != dead).toList();
    slow.forEach(it -> it.drive().slowSyncs(millis(2600)));

    for (int seat = 0; seat < 260; seat++) {
      shows
          .get(seat % shows.size())
          .hold(Provider.APPROVED + seat, List.of(seat), null, true)
          .sendTo(slow.get(seat / shows.size() % 2));
      pass(millis(250));
      if (seat == 20) {
        fault.accept(dead);
      }
    }
    return dead;
  }
}
