package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Account;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that random seeds found: see journal/bugs-found-by-the-simulator.md. */
class RegressionStoriesTest extends Stories {
  @Test
  void aNodeStartsThoughItsLogStillTellsOfATailThatItsStoreHasPassed() {
    givenReplicas(3);
    partition(a);
    IntStream.range(0, 20)
        .forEach(seat -> show.hold("declined-" + seat, List.of(seat), null, true).sendTo(a));
    awaitOwnerOtherThan(a);
    // The requests die with the process, so the new log stays shorter than the old tail.
    restart(a);
    heal();
    awaitNext(Moment.TAIL_TRUNCATED);
    pass(seconds(1));

    DataFolder withStoreFlushed = a.folder().image();
    a.restoreDisk(withStoreFlushed);
    restart(a);

    assertThat(status(a).trust()).isEqualTo(Trust.TRUSTED);
    itEndsWell();
  }

  @Test
  void aCheckpointInTheMiddleOfABurstLeavesNoGapInTheLog() {
    settings = Tuning.with(settings, "checkpointBytes", 1L);
    settings = Tuning.with(settings, "applyNanos", seconds(10));
    givenReplicas(3);
    Withheld appends = withhold(to(b).and(entries()));
    hold(a, 14);
    await(() -> !appends.frames.isEmpty());
    hold(a, 15);
    await(() -> appends.frames.size() > 1);
    Frame first = appends.frames.get(0);
    Frame second = appends.frames.get(1);

    b.node()
        .orElseThrow()
        .post(node -> {
          node.onFrame(first.from(), first.bytes());
          node.flush();
          node.onFrame(second.from(), second.bytes());
          node.tick();
        });
    partition(b);
    pass(millis(200));
    restart(b);

    assertThat(status(b).trust()).isEqualTo(Trust.TRUSTED);
    itEndsWell();
  }

  @Test
  void aCopyThatHasSaidItIsTrustedStillIsAfterAKill() {
    givenReplicasAndSpares(3, 1);
    beginMove(a, b, d);
    awaitNext(Moment.TRUST_REGAINED);

    partition(d);
    restart(d);
    assertThat(status(d).trust()).isEqualTo(Trust.TRUSTED);
    itEndsWell();
  }

  @Test
  void aNodeThatWasReplacedWhileDownDeletesItsCopyOnlyOnceItsNewLogCounts() {
    givenReplicasAndSpares(3, 1);
    hold(a, 14);
    pass(seconds(1));
    c.kill();
    beginMove(a, b, d);
    await(() -> !record().members().contains(c.id()));

    c.start();

    awaitNext(Moment.REPLICA_DROPPED);
    itEndsWell();
  }

  @Test
  void aPromiseFromADeletedCopyIsNotBelievedWhenItsNodeJoinsAgain() {
    givenReplicasAndSpares(3, 1);
    Withheld stale = withhold(from(d).and(any(Message.Promise.class)));
    beginMove(a, b, d);
    await(() -> !stale.frames.isEmpty());
    beginMove(a, c, b);
    awaitNext(Moment.REPLICA_DROPPED);
    pass(seconds(1));
    beginMove(a, b, d);
    await(() -> status(a).record().isChanging());

    stale.release();

    itEndsWell();
    assertThat(record().members()).contains(d.id());
  }

  @Test
  void aBacklogIsAppliedAsFastAsTheStoreCanTakeIt() {
    settings = Tuning.with(settings, "windowBytes", 1000L);
    settings = Tuning.with(settings, "unappliedBytesMax", 20_000L);
    settings = Tuning.with(settings, "applyNanos", millis(500));
    givenReplicas(3);

    List<Errand> rush = IntStream.range(0, 100).mapToObj(seat -> ask(a, seat).persist()).toList();

    await(() -> rush.stream().allMatch(errand -> errand.outcome().isPresent()));
    itEndsWell();
  }

  @Test
  void aChargeGetsPastManyThatFailSlowlyAndForEver() {
    limits = Tuning.with(limits, "windowBytes", 2000L);
    givenReplicas(3);
    world.provider.setExtraDelay(seconds(4));
    for (int seat = 0; seat < 20; seat++) {
      answer(show.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(a));
    }

    String hold = hold(a, 99);
    pass(seconds(120));

    assertThat(world.provider.hasCharged("gala", hold)).isTrue();
  }

  @Test
  void aBacklogOfTicketsFlowsSoonAfterALongOutage() {
    shards = 2;
    limits = Tuning.with(limits, "windowBytes", 8000L);
    limits = Tuning.with(limits, "deadlineNanos", seconds(1));
    limits = Tuning.with(limits, "burstNanos", millis(130));
    givenReplicas(3);
    Account account = accountOwnedApartFromTheShow();
    Machine seller =
        world.cluster.candidateOf(world.cluster.shardOf(show.show().address())).orElseThrow();
    Withheld outage = withhold(frame -> frame.bytes()[0] == Forwarder.PROTOCOL);
    for (int seat = 0; seat < 22; seat++) {
      answer(show.hold(Provider.APPROVED + seat, List.of(seat), account.id(), true).sendTo(seller));
    }
    pass(seconds(40));

    outage.stop();
    pass(seconds(15));

    assertThat(answer(account.read().sendTo(a)).json().required("tickets")).hasSize(22);
    itEndsWell();
  }

  private Account accountOwnedApartFromTheShow() {
    int showShard = world.cluster.shardOf(show.show().address());
    return IntStream.range(0, 100)
        .mapToObj(i -> new ObjectAddress("account", "account" + i))
        .filter(address -> world.cluster.shardOf(address) != showShard)
        .findFirst()
        .map(address -> world.addAccount(address.id()))
        .orElseThrow();
  }
}
