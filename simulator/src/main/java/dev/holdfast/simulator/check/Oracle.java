package dev.holdfast.simulator.check;

import static dev.holdfast.simulator.core.Promise.NO_ANSWER_WITHOUT_A_MAJORITY;
import static dev.holdfast.simulator.core.Promise.ONE_OWNER_FOR_EACH_EPOCH;
import static dev.holdfast.simulator.core.Promise.RELEASED_MEANS_SYNCED;
import static dev.holdfast.simulator.core.Promise.REPLICAS_AGREE;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.StoredCounter;
import dev.holdfast.simulator.core.Time;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Words;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Compares what nodes believe with what is so, at the step where they come to believe it. It
 * catches a wrong belief even when luck would have hidden it from every client.
 */
public final class Oracle implements Insight {
  private static final class Reign {
    final NodeId owner;
    final long epoch;
    final long beganAt;

    /** The version at which it took over each show. */
    final Map<ObjectAddress, Long> inherited = new HashMap<>();

    long endedAt = Long.MAX_VALUE;

    Reign(NodeId owner, long epoch, long beganAt) {
      this.owner = owner;
      this.epoch = epoch;
      this.beganAt = beganAt;
    }
  }

  private record Route(NodeId from, NodeId to) {}

  private final Cluster cluster;
  private final List<AgreedLog> logs = new ArrayList<>();
  private final List<List<Reign>> reigns = new ArrayList<>();
  private final Map<Route, Long> newestHeard = new HashMap<>();
  private final Map<ObjectAddress, String> feeds = new HashMap<>();

  public Oracle(Cluster cluster) {
    this.cluster = cluster;
    for (int shard = 0; shard < cluster.layout().shards(); shard++) {
      logs.add(new AgreedLog(shard));
      reigns.add(new ArrayList<>());
    }
  }

  /** Returns when a shard first had an owner of a later epoch, if it has. */
  public OptionalLong succeededAt(int shard, long epoch) {
    return reigns.get(shard).stream()
        .filter(it -> it.epoch > epoch)
        .mapToLong(it -> it.beganAt)
        .min();
  }

  /** Returns a shard's entries, from the first, as far as anyone has called them committed. */
  public List<Entry> committedLog(int shard) {
    return logs.get(shard).entries();
  }

  @Override
  public void sent(Frame frame) {
    if (frame.bytes()[0] != Replicator.PROTOCOL) {
      return;
    }
    switch (MessageCodec.decode(frame.bytes())) {
      case Message.Append append -> {
        requireClaim(frame.from(), append.shard(), append.epoch());
        logs.get(append.shard()).shipped(append.previous(), append.entries());
      }
      case Message.Tail tail -> logs.get(tail.shard()).shipped(tail.previous(), tail.entries());
      default -> {}
    }
  }

  @Override
  public void received(Frame frame) {
    newestHeard.merge(new Route(frame.from().node(), frame.to()), frame.sentAt(), Math::max);
  }

  @Override
  public void opened(Peer owner, int shard, LogPoint committed) {
    long epoch = committed.epoch();
    requireClaim(owner, shard, epoch);
    ONE_OWNER_FOR_EACH_EPOCH.check(
        reigns.get(shard).stream().noneMatch(reign -> reign.epoch == epoch),
        () -> "epoch " + epoch + " of shard " + shard + " is served a second time");
    RELEASED_MEANS_SYNCED.check(
        logs.get(shard).wasShipped(committed),
        () ->
            "shard " + shard + " is served before an entry of epoch " + epoch + " is durable (T4)");
    committed(shard, committed, recordsOf(shard, e -> e == epoch));
    var reign = new Reign(owner.node(), epoch, cluster.scheduler().now());
    feeds.forEach((object, feed) -> {
      if (cluster.shardOf(object) == shard) {
        reign.inherited.put(object, committedValue(object, Layout.FEED_VERSIONS, feed));
      }
    });
    reigns.get(shard).add(reign);
  }

  @Override
  public void advanced(int shard, LogPoint committed) {
    // An owner goes by each change to the record from before it is made (C2).
    committed(shard, committed, List.of(recordsOf(shard, e -> e == committed.epoch()).getLast()));
  }

  @Override
  public void fenced(int shard, long epoch) {
    for (Reign reign : reigns.get(shard)) {
      if (reign.epoch == epoch) {
        reign.endedAt = cluster.scheduler().now();
      }
    }
  }

  @Override
  public void stored(NodeId node, int shard, ShardState state) {
    LogPoint through = state.through();
    if (through.position() > logs.get(shard).end().position()) {
      committed(shard, through, recordsOf(shard, epoch -> epoch >= through.epoch()));
    }
    logs.get(shard).agree(through);
    REPLICAS_AGREE.check(
        state.digest() == logs.get(shard).digestAt(through.position()),
        () ->
            "%s's store is not what shard %d's log says at %s"
                .formatted(node, shard, Words.of(through)));
  }

  @Override
  public void released(ObjectAddress object, String counter, long value) {
    requireCommitted(object, Layout.CELLS, counter, value);
  }

  @Override
  public void releasedVersion(ObjectAddress object, String feed, long version) {
    feeds.put(object, feed);
    requireCommitted(object, Layout.FEED_VERSIONS, feed, version);
  }

  @Override
  public boolean mayHaveInherited(ObjectAddress show, long version, long time) {
    return reigns.get(cluster.shardOf(show)).stream()
        .anyMatch(it -> it.beganAt <= time && it.inherited.getOrDefault(show, 0L) >= version);
  }

  @Override
  public boolean mayHaveOwned(NodeId node, ObjectAddress object, long from, long to) {
    boolean superseded = false;
    for (Reign reign : reigns.get(cluster.shardOf(object)).reversed()) {
      if (reign.owner.equals(node)
          && reign.beganAt <= to
          && (!superseded || reign.endedAt >= from)) {
        return true;
      }
      superseded |= reign.beganAt <= from;
    }
    return false;
  }

  private long committedValue(ObjectAddress object, Key prefix, String counter) {
    byte[] stored =
        logs.get(cluster.shardOf(object))
            .state()
            .get(Layout.qualify(object, prefix.name(counter)).bytes());
    return stored == null ? 0 : StoredCounter.valueOf(stored);
  }

  private void requireCommitted(ObjectAddress object, Key prefix, String counter, long value) {
    long committed = committedValue(object, prefix, counter);
    RELEASED_MEANS_SYNCED.check(
        value <= committed,
        () ->
            "%s has let out %s %d, but only %d is durable"
                .formatted(object, counter, value, committed));
  }

  @Override
  public void answered(ObjectAddress object, long sentAt) {
    int shard = cluster.shardOf(object);
    for (Reign reign : reigns.get(shard).reversed()) {
      Predicate<NodeId> heard =
          voter ->
              voter.equals(reign.owner)
                  || newestHeard.getOrDefault(new Route(voter, reign.owner), -1L) >= sentAt;
      if (reign.endedAt >= sentAt
          && recordsOf(shard, e -> e == reign.epoch).stream()
              .anyMatch(r -> hasMajority(r, heard))) {
        return;
      }
    }
    throw NO_ANSWER_WITHOUT_A_MAJORITY.broken(
        "no owner of shard %d has heard from a majority since the request was sent, at %s"
            .formatted(shard, Time.describe(sentAt)));
  }

  private void committed(int shard, LogPoint point, List<ShardMetadata> records) {
    // A disk that is lost after it has acknowledged is a minority that the promise allows for.
    Predicate<NodeId> hasSynced =
        node ->
            cluster.machine(node).everyFolder().reversed().stream()
                .anyMatch(folder -> folder.survivors().include(shard, point));
    RELEASED_MEANS_SYNCED.check(
        point.position() <= logs.get(shard).end().position()
            || records.reversed().stream().anyMatch(record -> hasMajority(record, hasSynced)),
        () ->
            "shard %d is called durable to %s, which is synced only on %s"
                .formatted(
                    shard,
                    Words.of(point),
                    cluster.machines().stream().filter(m -> hasSynced.test(m.id())).toList()));
    logs.get(shard).agree(point);
  }

  private void requireClaim(Peer owner, int shard, long epoch) {
    for (ShardMetadata record : cluster.coordinator().history(shard).reversed()) {
      if (record.epoch() == epoch && owner.equals(record.owner())) {
        return;
      }
    }
    throw ONE_OWNER_FOR_EACH_EPOCH.broken(
        "%s acts for epoch %d of shard %d, which it never claimed".formatted(owner, epoch, shard));
  }

  private List<ShardMetadata> recordsOf(int shard, LongPredicate epochs) {
    return cluster.coordinator().history(shard).stream()
        .filter(r -> epochs.test(r.epoch()))
        .toList();
  }

  private static boolean hasMajority(ShardMetadata record, Predicate<NodeId> counts) {
    for (List<ReplicaId> voters : record.electorates()) {
      if (voters.stream().map(ReplicaId::node).filter(counts).count() <= voters.size() / 2) {
        return false;
      }
    }
    return true;
  }
}
