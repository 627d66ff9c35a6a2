package dev.holdfast.simulator.faults;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.users.Provider.Treatment;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import dev.holdfast.simulator.world.Rebuilder;
import dev.holdfast.simulator.world.Weather;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Knows how to cause each {@link Fault}, and how to end it. */
final class Saboteur {
  private static final int IMAGES_MAX = 4;

  private final Cluster cluster;
  private final Provider provider;
  private final Clocks clocks;
  private final Dice dice;
  private final Losses losses;
  private final Map<Machine, List<DataFolder>> images = new HashMap<>();

  Saboteur(Cluster cluster, Provider provider, Clocks clocks, Dice dice) {
    this.cluster = cluster;
    this.provider = provider;
    this.clocks = clocks;
    this.dice = dice;
    losses = new Losses(cluster);
  }

  /** Causes the fault at or around {@code victim}, and returns what ends it. */
  Runnable inflict(Fault fault, Machine victim) {
    return switch (fault) {
      case KILL -> each(List.of(victim), Machine::kill, Machine::start);
      case POWER_CUT -> each(List.of(victim), Machine::cutPower, Machine::start);
      case PAUSE -> victim.pause();
      case STARVATION -> {
        long silence = cluster.layout().settings().silenceNanos();
        yield victim.starve(dice.scaled(silence / 8, 2 * silence));
      }
      case KILL_MANY -> each(most(victim), Machine::kill, Machine::start);
      case POWER_CUT_MANY -> each(most(victim), Machine::cutPower, Machine::start);
      case GRACEFUL_RESTART -> stopGracefully(victim);
      case EMPTY_DISK -> loseDisk(victim, Machine::wipeDisk);
      case OLD_DISK -> loseDisk(victim, this::rollBack);
      case DAMAGED_DISK -> loseDisk(victim, this::damage);
      case LOST_ARCHIVE -> {
        victim.node().ifPresent(node -> node.archive().damage());
        yield () -> {};
      }
      case SLOW_DISK ->
          each(
              List.of(victim),
              m -> m.drive().slowDown(dice.between(5, 100)),
              m -> m.drive().slowDown(1));
      case STALLED_DISK -> each(List.of(victim), m -> m.drive().stall(), m -> m.drive().carryOn());
      case ISOLATION -> split(List.of(victim));
      case SPLIT -> split(group(victim, dice.between(1, cluster.machines().size() - 1)));
      case ONE_WAY_CUT ->
          dice.chance(0.5) ? cut((from, _) -> from == victim) : cut((_, to) -> to == victim);
      case PARTIAL_CUT -> cutSome(victim);
      case BAD_WEATHER -> stir();
      case COORDINATOR_OUTAGE -> cutOffCoordinator(cluster.machines());
      case COORDINATOR_OUT_OF_REACH -> cutOffCoordinator(List.of(victim));
      case ERRATIC_COORDINATOR -> {
        cluster.coordinator().setErratic(true);
        yield () -> cluster.coordinator().setErratic(false);
      }
      case COORDINATOR_LOST -> loseCoordinator();
      case HANDOVER -> askOwner(this::handOver);
      case MOVE -> askOwner(this::move);
      case DRAIN -> {
        cluster.coordinator().setState(victim.id(), Member.State.DRAINING);
        yield () -> cluster.coordinator().setState(victim.id(), Member.State.ACTIVE);
      }
      case NODE_LOST -> destroy(victim);
      case SLOW_TURNS -> {
        victim.setTurnNanos(dice.scaled(millis(1), millis(200)));
        yield () -> victim.setTurnNanos(micros(30));
      }
      case CLOCK_JUMP -> {
        long errorMillis = dice.scaled(10, 600_000);
        clocks.set(victim, dice.chance(0.5) ? errorMillis : -errorMillis);
        yield dice.chance(0.5) ? () -> clocks.set(victim, 0) : () -> {};
      }
      case SLOW_PROVIDER -> {
        provider.setExtraDelay(dice.scaled(millis(100), seconds(12)));
        yield () -> provider.setExtraDelay(0);
      }
      case FAILING_PROVIDER -> {
        provider.setFailureRate(dice.pick(List.of(0.3, 0.7, 1.0)));
        yield () -> provider.setFailureRate(0);
      }
      case ERRATIC_PROVIDER -> {
        List<Treatment> all = List.of(Treatment.values());
        provider.treat(dice.chance(0.3) ? Treatment.ANSWER : dice.pick(all), dice.pick(all));
        yield () -> provider.treat(Treatment.ANSWER, Treatment.ANSWER);
      }
    };
  }

  /** Takes a backup that some later fault may put back. */
  void backUp(Machine machine) {
    List<DataFolder> kept = images.computeIfAbsent(machine, _ -> new ArrayList<>());
    if (kept.size() == IMAGES_MAX) {
      kept.remove(dice.below(kept.size()));
    }
    kept.add(machine.folder().image());
  }

  private Runnable each(List<Machine> victims, Consumer<Machine> harm, Consumer<Machine> mend) {
    victims.forEach(harm);
    long spread = victims.size() == 1 ? 0 : dice.scaled(millis(1), millis(500));
    return () ->
        victims.forEach(victim ->
            cluster.scheduler().after(dice.between(0, spread), () -> mend.accept(victim)));
  }

  private List<Machine> most(Machine victim) {
    int all = cluster.machines().size();
    return group(victim, dice.chance(0.5) ? all : dice.between(all / 2 + 1, all));
  }

  private List<Machine> group(Machine victim, int size) {
    var group = new ArrayList<>(dice.shuffled(cluster.machines()));
    group.remove(victim);
    group.addFirst(victim);
    return group.subList(0, size);
  }

  private Runnable stopGracefully(Machine victim) {
    NodeProcess process = victim.node().orElse(null);
    if (process == null) {
      return () -> {};
    }
    process.post(node -> node.replicator().handOverAll());
    return () -> {
      if (!process.isDead()) {
        victim.kill();
        victim.start();
      }
    };
  }

  private Runnable loseDisk(Machine victim, Consumer<Machine> loss) {
    if (!losses.claim(victim)) {
      return () -> {};
    }
    if (dice.chance(0.5)) {
      victim.cutPower();
    }
    loss.accept(victim);
    return victim::start;
  }

  /** An operator has to declare it lost in the end, or a power cut would keep its shards shut. */
  private Runnable destroy(Machine victim) {
    long left = cluster.machines().stream().filter(machine -> !machine.isDestroyed()).count();
    if (left <= cluster.layout().replicas() || !losses.claim(victim)) {
      return () -> {};
    }
    victim.destroy();
    return () -> cluster.coordinator().setState(victim.id(), Member.State.BARRED);
  }

  private Runnable loseCoordinator() {
    if (cluster.coordinator().isLost() || !losses.claimCoordinator()) {
      return () -> {};
    }
    cluster.coordinator().lose();
    return () -> Rebuilder.persist(cluster, dice.fork());
  }

  private void rollBack(Machine victim) {
    List<DataFolder> kept = images.getOrDefault(victim, List.of());
    DataFolder image = kept.isEmpty() ? new DataFolder(victim.folder().id()) : dice.pick(kept);
    switch (image.id() == victim.folder().id() ? dice.below(6) : -1) {
      case 0 -> victim.damageDisk("an old copy of its store", disk -> disk.takeStoreFrom(image));
      case 1 -> victim.damageDisk("an old copy of its log", disk -> disk.takeLogsFrom(image));
      default -> victim.restoreDisk(image);
    }
  }

  private void damage(Machine victim) {
    switch (dice.below(3)) {
      case 0 -> victim.damageDisk("a flipped bit in its log", disk -> disk.damageLog(dice, true));
      case 1 -> victim.damageDisk("its log cut short", disk -> disk.damageLog(dice, false));
      default -> victim.damageDisk("its log deleted", DataFolder::deleteLogs);
    }
  }

  /** An owner that is parted from the coordinator too has no way to learn that it is deposed. */
  private Runnable split(List<Machine> side) {
    Runnable heal = cut((from, to) -> side.contains(from) != side.contains(to));
    Runnable reconnect = cutOffCoordinator(dice.chance(0.5) ? side : List.of());
    return () -> {
      heal.run();
      reconnect.run();
    };
  }

  private Runnable cutSome(Machine victim) {
    if (dice.chance(0.5)) {
      return cut((_, _) -> dice.chance(0.3));
    }
    List<Machine> pair = group(victim, 2);
    return cut((from, to) -> pair.contains(from) && pair.contains(to));
  }

  private Runnable cut(BiPredicate<Machine, Machine> severed) {
    Cut how = dice.chance(0.5) ? Cut.DROPS : Cut.HOLDS;
    var mends = new ArrayList<Runnable>();
    var links = new ArrayList<String>();
    for (Machine from : cluster.machines()) {
      for (Machine to : cluster.machines()) {
        if (from != to && severed.test(from, to)) {
          cluster.network().cut(from.id(), to.id(), how);
          mends.add(() -> cluster.network().heal(from.id(), to.id()));
          links.add(from + ">" + to);
        }
      }
    }
    cluster.story().tell("network", () -> how + " all on " + links);
    return () -> mends.forEach(Runnable::run);
  }

  private Runnable stir() {
    var weather = new Weather(rate(0.3), rate(0.3), rate(0.1), rate(0.3), rate(0.02));
    cluster.story().tell("network", weather::toString);
    cluster.network().setWeather(weather);
    return () -> cluster.network().setWeather(Weather.FAIR);
  }

  private double rate(double most) {
    return dice.chance(0.4) ? 0 : most / dice.scaled(1, 30);
  }

  private Runnable cutOffCoordinator(List<Machine> victims) {
    cluster.story().tell("coordinator", () -> "is out of reach of " + victims);
    return each(
        victims,
        machine -> cluster.coordinator().cutOff(machine.id()),
        machine -> cluster.coordinator().reconnect(machine.id()));
  }

  private Runnable askOwner(BiConsumer<NodeProcess, ShardMetadata> request) {
    ShardMetadata record = dice.pick(cluster.coordinator().records());
    cluster
        .candidateOf(record.shard())
        .flatMap(Machine::node)
        .ifPresent(owner -> request.accept(owner, record));
    return () -> {};
  }

  private void handOver(NodeProcess owner, ShardMetadata record) {
    var successor = dice.pick(record.members());
    owner.post(node -> node.replicator().handOver(record.shard(), successor));
  }

  private void move(NodeProcess owner, ShardMetadata record) {
    List<ReplicaId> known =
        cluster.coordinator().roster().available().stream().map(Member::replica).toList();
    int replicas = cluster.layout().replicas();
    if (known.size() >= replicas) {
      List<ReplicaId> voters = dice.shuffled(known).subList(0, replicas);
      owner.post(node -> node.replicator().move(record.shard(), voters));
    }
  }
}
