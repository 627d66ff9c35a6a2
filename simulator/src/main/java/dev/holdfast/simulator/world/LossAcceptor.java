package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An operator who runs {@code holdfast accept-loss} for the shards that a rebuild has left shut
 * (R7). No check forgives anything for that: within the promise, the best copy has every write.
 */
public final class LossAcceptor {
  private static final long POLL = millis(300);

  private final Cluster cluster;
  private final FakeCoordinator coordinator;
  private final Generation generation;

  public LossAcceptor(Cluster cluster) {
    this.cluster = cluster;
    coordinator = cluster.coordinator();
    generation = coordinator.generation();
  }

  /** Lets a shard go on with these voters, from the best log that they now show. */
  public void accept(int shard, List<Machine> voters) {
    cluster.story.tell("operator", () -> "accepts the loss in shard " + shard);
    List<ReplicaId> seats = voters.stream().map(Machine::replica).toList();
    LogPoint best = endOf(Collections.max(voters, byLog(shard)), shard);
    coordinator.overrule(coordinator.record(shard).acceptingLoss(seats, best));
  }

  /** Goes on until every shard has reopened, or the coordinator is lost again. */
  void persist() {
    List<ShardMetadata> shut =
        coordinator.records().stream().filter(ShardMetadata::provisional).toList();
    if (shut.isEmpty() || coordinator.isLost() || !coordinator.generation().equals(generation)) {
      return;
    }
    List<Machine> living =
        coordinator.roster().members().keySet().stream()
            .filter(node -> !isBarred(node))
            .map(cluster::machine)
            .toList();
    if (living.stream().allMatch(machine -> machine.node().isPresent())) {
      shut.stream()
          .filter(this::awaitsOperator)
          .forEach(record -> accept(record.shard(), survivors(record, living)));
    }
    cluster.scheduler.after(POLL, this::persist);
  }

  private boolean awaitsOperator(ShardMetadata record) {
    LogPoint waiver = record.waiver();
    if (waiver != null) {
      return record.voters().stream()
          .allMatch(it -> endOf(cluster.machine(it.node()), record.shard()).compareTo(waiver) < 0);
    }
    return record.electorates().stream()
        .flatMap(List::stream)
        .anyMatch(seat -> isLost(seat, record.shard()));
  }

  private List<Machine> survivors(ShardMetadata record, List<Machine> living) {
    var voters = new ArrayList<Machine>();
    record.voters().forEach(voter -> voters.add(cluster.machine(voter.node())));
    Comparator<Machine> byLog = byLog(record.shard());
    Machine best = Collections.max(living, byLog);
    if (byLog.compare(best, Collections.max(voters, byLog)) > 0) {
      voters.set(voters.indexOf(Collections.min(voters, byLog)), best);
    }
    return voters;
  }

  private boolean isLost(ReplicaId seat, int shard) {
    Machine machine = cluster.machine(seat.node());
    return isBarred(seat.node())
        || !machine.replica().equals(seat)
        || machine.status(shard).filter(it -> it.trust() == Trust.LOST).isPresent();
  }

  private boolean isBarred(NodeId node) {
    return coordinator.roster().isBarred(node);
  }

  private static Comparator<Machine> byLog(int shard) {
    return Comparator.comparing(machine -> endOf(machine, shard));
  }

  private static LogPoint endOf(Machine machine, int shard) {
    return machine.status(shard).map(ShardStatus::end).orElse(LogPoint.ORIGIN);
  }
}
