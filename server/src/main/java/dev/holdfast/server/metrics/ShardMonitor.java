package dev.holdfast.server.metrics;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.placement.Majorities;
import dev.holdfast.replication.recovery.Trust;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Logs and counts what happens to this node's replicas: takeovers, fencing, trust and repair.
 * Shards that fare alike share a line, since a lost host moves dozens at once.
 */
public final class ShardMonitor {
  private final Logger log;
  private final Map<ReplicaEvent.Kind, LongAdder> counts = new EnumMap<>(ReplicaEvent.Kind.class);
  private final LongAdder takeovers = new LongAdder();
  private final Map<ReplicaEvent.Kind, Set<String>> unlogged = new LinkedHashMap<>();
  private volatile List<ShardStatus> replicas = List.of();
  private volatile Majorities majorities = new Majorities(Roster.of(List.of()));

  public ShardMonitor(Metrics metrics) {
    this(metrics, LoggerFactory.getLogger(ShardMonitor.class));
  }

  /** Counts, but logs nothing. */
  public static ShardMonitor silent(Metrics metrics) {
    return new ShardMonitor(metrics, NOPLogger.NOP_LOGGER);
  }

  private ShardMonitor(Metrics metrics, Logger log) {
    this.log = log;
    for (ReplicaEvent.Kind kind : ReplicaEvent.Kind.values()) {
      var count = new LongAdder();
      counts.put(kind, count);
      metrics.counter(
          "shard_" + kind.name().toLowerCase(Locale.ROOT), tell(kind) + ".", count::sum);
    }
    metrics.counter("takeovers", "Shards taken over from an earlier owner.", takeovers::sum);
    metrics.gauge("replicas", "Replicas on this node.", () -> replicas.size());
    metrics.gauge(
        "owned_shards", "Shards that this node serves.", () -> count(ShardStatus::serving));
    metrics.gauge(
        "under_replicated_shards",
        "Shards that this node serves at less than full strength.",
        () -> count(status -> status.serving() && !status.isAtFullStrength()));
    metrics.gauge(
        "shards_with_majority_in_one_zone",
        "Shards that this node serves, with most of their voters in one of several zones.",
        () -> count(status -> status.serving() && majorities.zoneOf(status.record()).isPresent()));
    metrics.gauge(
        "shards_with_majority_on_one_machine",
        "Shards that this node serves, with most of their voters on one machine.",
        () ->
            count(status -> status.serving() && majorities.machineOf(status.record()).isPresent()));
    metrics.gauge(
        "untrusted_replicas",
        "Replicas on this node that cannot prove that they hold all they acknowledged.",
        () -> count(status -> status.trust() != Trust.TRUSTED));
  }

  /** Call it on the loop. */
  public void onEvent(ReplicaEvent event) {
    if (event.kind() == ReplicaEvent.Kind.OWNER_DOUBTED && event.epoch() == 0) {
      return; // A new shard has no owner to doubt.
    }
    Objects.requireNonNull(counts.get(event.kind())).increment();
    if (event.kind() == ReplicaEvent.Kind.SERVING && event.epoch() > 1) {
      takeovers.increment();
    }
    unlogged
        .computeIfAbsent(event.kind(), _ -> new LinkedHashSet<>())
        .add(event.shard() + "@" + event.epoch());
  }

  /** Logs the events since the last call. Call it on the loop, often. */
  public void logEvents() {
    unlogged.forEach((kind, shards) ->
        log.atInfo()
            .addKeyValue("event", kind.name().toLowerCase(Locale.ROOT))
            .addKeyValue("shards", shards.size())
            .log("{} (shard@epoch): {}", tell(kind), shards));
    unlogged.clear();
  }

  /** Gives the gauges their values. */
  public void onStatus(List<ShardStatus> statuses, Roster roster) {
    majorities = new Majorities(roster);
    replicas = statuses;
  }

  private long count(Predicate<ShardStatus> test) {
    return replicas.stream().filter(test).count();
  }

  private static String tell(ReplicaEvent.Kind kind) {
    return switch (kind) {
      case OWNER_DOUBTED -> "Asking whether the owner is gone";
      case CLAIMED -> "Claimed";
      case CLAIM_ABANDONED -> "Gave up a claim";
      case SERVING -> "Now the owner, and serving";
      case FENCED -> "Fenced, and no longer serving";
      case EVACUATING -> "Swamped, and pausing to move to a larger node";
      case HANDING_OVER -> "Handing over";
      case TAIL_CUT -> "Cut off entries that no majority had";
      case STARTED_UNPROVEN -> "Untrusted until caught up, as nothing proves the disk current";
      case STARTED_LOST -> "Untrusted until caught up, as the disk is new, behind or damaged";
      case TRUSTED -> "Caught up, and trusted again";
      case SNAPSHOT_STARTED -> "Started a snapshot";
      case SNAPSHOT_INSTALLED -> "Installed a snapshot";
      case REPLICAS_CHANGED -> "Changed replicas";
      case COPY_DROPPED -> "Dropped this node's copy";
    };
  }
}
