package dev.holdfast.simulator.faults;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.disk.Survivors;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps the loss of disks within the promise, which covers any minority. A disk counts as lost
 * until its node has caught up again in every shard.
 */
final class Losses {
  private final Cluster cluster;

  /** For each node with a lost disk, how far that disk had each shard's log. */
  private final Map<NodeId, long[]> owed = new TreeMap<>();

  /** The nodes that had yet to save their first copies, when a disk was last lost. */
  private final List<Machine> unfounded;

  Losses(Cluster cluster) {
    this.cluster = cluster;
    unfounded = new ArrayList<>(cluster.machines());
  }

  /** Returns whether the machine may lose its disk now, and if so takes it that it does. */
  boolean claim(Machine machine) {
    if (!cluster.coordinator().isLost()) {
      owed.entrySet()
          .removeIf(debt -> hasRecovered(cluster.machine(debt.getKey()), debt.getValue()));
    }
    unfounded.removeIf(this::hasSavedItsFirstCopies);
    var lost = new TreeSet<>(owed.keySet());
    lost.add(machine.id());
    if (lost.size() > cluster.layout().replicas() / 2) {
      return false;
    }
    long[] ends = owed.computeIfAbsent(machine.id(), _ -> new long[cluster.layout().shards()]);
    Arrays.setAll(ends, shard -> Math.max(ends[shard], machine.folder().survivors().end(shard)));
    return true;
  }

  /** Before its first nodes have saved anything, a cluster would simply be made again. */
  boolean claimCoordinator() {
    return unfounded.stream().allMatch(this::hasSavedItsFirstCopies);
  }

  private boolean hasSavedItsFirstCopies(Machine machine) {
    return cluster.coordinator().records().stream()
        .filter(record -> record.members().contains(machine.id()))
        .map(record -> cluster.coordinator().history(record.shard()).getFirst())
        .filter(first -> first.members().contains(machine.id()))
        .allMatch(first -> machine.folder().survivors().trust(first.shard()) != Trust.LOST);
  }

  private boolean hasRecovered(Machine machine, long[] ends) {
    Survivors disk = machine.folder().survivors();
    for (ShardMetadata record : cluster.coordinator().records()) {
      int shard = record.shard();
      if (record.members().contains(machine.id())
          && !(record
                  .seats()
                  .filter(seat -> seat.node().equals(machine.id()))
                  .allMatch(machine.replica()::equals)
              && machine.status(shard).filter(s -> s.trust() == Trust.TRUSTED).isPresent()
              && disk.trust(shard) == Trust.TRUSTED
              && disk.end(shard) >= ends[shard])) {
        return false;
      }
    }
    return machine.node().isPresent() || machine.isDestroyed();
  }
}
