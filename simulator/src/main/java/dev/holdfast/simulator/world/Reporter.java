package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Promise.PROGRESS;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimeStats;
import dev.holdfast.simulator.core.Moment;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Passes on what one node says of itself, to the story and to the witness. */
final class Reporter {
  private final Cluster cluster;
  private final Replicator replicator;

  /** How far each shard that the node serves was last seen to be committed. */
  private final Map<Integer, LogPoint> serving = new TreeMap<>();

  private int objectsInMemory;

  Reporter(Cluster cluster, Replicator replicator) {
    this.cluster = cluster;
    this.replicator = replicator;
    replicator.observe(this::onEvent);
  }

  static RuntimeMetrics metrics(Cluster cluster, Machine machine) {
    return new RuntimeMetrics() {
      @Override
      public void count(Count what) {
        switch (what) {
          case WRITE_TURNS -> cluster.story.note(Moment.ENTRY_WRITTEN, machine.id());
          case REPLAYED_REQUESTS -> cluster.story.count(Moment.ANSWER_REPLAYED);
          case QUEUED_REQUESTS -> cluster.story.count(Moment.CREDIT_AWAITED);
          case VIEW_READS -> cluster.story.count(Moment.READ_FROM_VIEW);
          case RESENT_REQUESTS -> cluster.story.count(Moment.REQUEST_CARRIED_OVER);

          default -> {}
        }
      }
    };
  }

  /** Must run in the same step as any change of a committed position, before any disk moves on. */
  void checkCommitted() {
    if (serving.isEmpty() || !cluster.witness.followsCommits()) {
      return;
    }
    for (ShardStatus status : replicator.status()) {
      int shard = status.record().shard();
      LogPoint known = serving.get(shard);
      if (known != null && known.position() != status.committed()) {
        var committed = new LogPoint(known.epoch(), status.committed());
        serving.put(shard, committed);
        cluster.witness.advanced(shard, committed);
      }
    }
  }

  /** Short of a fence, only eviction leaves fewer objects in memory. */
  void countEvictions(RuntimeStats stats) {
    if (stats.objects() < objectsInMemory) {
      cluster.story.count(Moment.OBJECT_EVICTED);
    }
    objectsInMemory = stats.objects();
  }

  void died() {
    checkCommitted();
    serving.forEach((shard, committed) -> cluster.witness.fenced(shard, committed.epoch()));
    serving.clear();
  }

  private void onEvent(ReplicaEvent event) {
    String which = "shard " + event.shard() + ", epoch " + event.epoch();
    Moment moment = momentOf(event.kind());
    if (moment != null) {
      cluster.story.reach(moment, replicator.self().node(), () -> which);
    }
    if (event.kind() == ReplicaEvent.Kind.STARTED_LOST) {
      requireCause(event.shard());
    } else if (event.kind() == ReplicaEvent.Kind.SERVING) {
      opened(event);
    } else if (event.kind() == ReplicaEvent.Kind.FENCED) {
      objectsInMemory = 0;
      checkCommitted();
      LogPoint committed = serving.remove(event.shard());
      if (committed != null) {
        cluster.witness.fenced(event.shard(), committed.epoch());
      }
    }
  }

  /** Each needless "lost" uses up the one lost copy that a shard of three can afford. */
  private void requireCause(int shard) {
    Machine machine = cluster.machine(replicator.self().node());
    PROGRESS.check(
        machine.isTamperedWith() || machine.folder().survivors().trust(shard) == Trust.LOST,
        () -> machine + " calls its copy of shard " + shard + " lost, though its disk is sound");
  }

  private void opened(ReplicaEvent event) {
    for (ShardStatus status : replicator.status()) {
      if (status.record().shard() == event.shard()) {
        var committed = new LogPoint(event.epoch(), status.committed());
        serving.put(event.shard(), committed);
        cluster.witness.opened(replicator.self(), event.shard(), committed);
      }
    }
  }

  /** The store and the coordinator tell of the rest themselves. */
  private static @Nullable Moment momentOf(ReplicaEvent.Kind kind) {
    return switch (kind) {
      case OWNER_DOUBTED -> Moment.OWNER_DOUBTED;
      case CLAIM_ABANDONED -> Moment.CLAIM_ABANDONED;
      case SERVING -> Moment.TAKEOVER;
      case FENCED -> Moment.OWNER_FENCED;
      case EVACUATING, HANDING_OVER -> Moment.HANDOVER;
      case TAIL_CUT -> Moment.TAIL_TRUNCATED;
      case STARTED_UNPROVEN -> Moment.UNPROVEN_RESTART;
      case STARTED_LOST -> Moment.LOST_RESTART;
      case TRUSTED -> Moment.TRUST_REGAINED;
      case SNAPSHOT_STARTED -> Moment.SNAPSHOT_STARTED;
      default -> null;
    };
  }
}
