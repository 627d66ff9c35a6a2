package dev.holdfast.simulator.backup;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Faults that must come in a certain order to hurt a backup, which a storm's seldom do. Each lets
 * time pass, and runs {@code look} where a restore is most likely to be wrong.
 */
public record Ambushes(
    Cluster cluster,
    FakeSite site,
    Correspondents clients,
    List<String> mailboxes,
    Dice dice,
    Runnable look) {

  /**
   * An owner with nothing to commit is paused. It wakes a little before any news reaches it, and
   * reaches the place before its successors do. A busy one would be held back by its own entries.
   */
  public void deposeAnIdleOwner() {
    clients.leave();
    pass(millis(100), seconds(2));
    Machine owner =
        cluster
            .candidateOf(dice.below(cluster.layout().shards()))
            .orElse(cluster.machines().getFirst());
    cluster.story().tell(owner, () -> "naps while the others cannot reach the place");
    List<Machine> others = cluster.machines().stream().filter(it -> it != owner).toList();
    Runnable wake = owner.pause();
    others.forEach(it -> cluster.network().cut(it.id(), owner.id(), Cut.HOLDS));
    cluster.coordinator().cutOff(owner.id());
    setAll(Trouble.AWAY);
    pass(millis(700), seconds(2));
    mailboxes.forEach(it -> clients.sendNote(dice.pick(others), it, dice.pick(mailboxes)));
    pass(millis(700), seconds(3));
    site.set(owner.id(), Trouble.NONE);
    wake.run();
    pass(millis(10), millis(300));
    others.forEach(it -> cluster.network().heal(it.id(), owner.id()));
    cluster.coordinator().reconnect(owner.id());
    pass(millis(50), millis(500));
    look.run();
    setAll(Trouble.NONE);
    clients.arrive();
  }

  /** No node has the mount, and some restart meanwhile. */
  public void unmount() {
    cluster.story().tell("the place", () -> "is unmounted");
    setAll(Trouble.ELSEWHERE);
    pass(millis(100), seconds(6));
    for (Machine machine : cluster.machines()) {
      if (machine.isRunning() && dice.chance(0.5)) {
        machine.kill();
        machine.start();
      }
    }
    pass(millis(100), seconds(4));
    look.run();
    setAll(Trouble.NONE);
  }

  /**
   * All nodes are down for a while. A bare majority comes back first, and one of its clocks is
   * slow. {@code lookAt} is given true times in the outage and after it.
   */
  public void returnWithASlowClock(Clocks clocks, LongConsumer lookAt) {
    List<Machine> machines = dice.shuffled(cluster.machines());
    Machine slow = machines.getFirst();
    cluster.story().tell(slow, () -> "comes back from an outage of all with a slow clock");
    long fromMillis = cluster.wallMillis();
    machines.stream().filter(Machine::isRunning).forEach(Machine::kill);
    long errorMillis = slow.clockErrorMillis();
    clocks.set(slow, -dice.scaled(2_000, 86_400_000));
    pass(seconds(4), seconds(12));
    int first = machines.size() / 2 + 1;
    machines.subList(0, first).forEach(Machine::start);
    pass(seconds(2), seconds(5));
    machines.subList(first, machines.size()).forEach(Machine::start);
    pass(seconds(2), seconds(4));
    clocks.set(slow, errorMillis);
    for (int i = 0; i < 5; i++) {
      lookAt.accept(dice.between(fromMillis, cluster.wallMillis()));
    }
  }

  private void setAll(Trouble trouble) {
    cluster.machines().forEach(it -> site.set(it.id(), trouble));
  }

  private void pass(long leastNanos, long mostNanos) {
    cluster.scheduler().runFor(dice.between(leastNanos, mostNanos));
  }
}
