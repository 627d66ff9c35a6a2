package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.node.shard.Stage;
import dev.holdfast.server.loop.Loop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks every node whether it takes clients, and how its replicas are doing. */
public final class Census {
  /** The first byte of a census's frames. */
  public static final byte PROTOCOL = (byte) 255;

  private static final int ASKINGS_MAX = 4;

  /**
   * A report takes longer with more shards, and a node that is late passes for one that is down.
   */
  private static final int SHARDS_PER_QUARTER_SECOND = 8192;

  /** A request may wait for the census before its own, and has ten seconds in all. */
  private static final int SLOWNESS_MAX = 4;

  /** A loop that looked at very many more at once would be taken for dead by its peers. */
  static final int REPLICAS_AT_ONCE = 2048;

  private static final long PAUSE_NANOS = 1_000_000;

  private final Loop loop;
  private final IntFunction<Stage> stages;
  private final ShardMap map;
  private final Canvass<Report> canvass;
  private volatile BooleanSupplier takesClients = () -> false;

  /** One node's answer. */
  record Report(boolean takesClients, List<ReplicaReport> replicas) {}

  /** The suppliers are called on the loop, and the replicas are taken over several bursts. */
  public Census(
      Loop loop,
      Network network,
      Peer self,
      ShardMap map,
      Supplier<List<Member>> members,
      Supplier<Iterator<ShardStatus>> replicas,
      IntFunction<Stage> stages) {
    this.loop = loop;
    this.stages = stages;
    this.map = map;
    canvass =
        new Canvass<>(
            new Canvass.Reach(loop, network, self, members),
            new Canvass.Question<>(
                PROTOCOL,
                ASKINGS_MAX,
                Math.min(1 + map.shardCount() / SHARDS_PER_QUARTER_SECOND, SLOWNESS_MAX),
                done -> gather(replicas.get(), new ArrayList<>(), done),
                (report, out) ->
                    ReplicaReport.writeAll(report.replicas(), out.flag(report.takesClients())),
                in -> new Report(in.flag(), ReplicaReport.readAll(in))));
  }

  /** Until this is called, the node says that it takes no clients. */
  public void followReadiness(BooleanSupplier takesClients) {
    this.takesClients = takesClients;
  }

  /** Call it on the loop. */
  public void onFrame(Peer from, byte[] frame) {
    canvass.onFrame(from, frame);
  }

  /** Call it on the loop. */
  public void onLinkClosed(NodeId node) {
    canvass.onLinkClosed(node);
  }

  /**
   * Any thread may call it. The answer comes within about two seconds, or eight with very many
   * shards.
   */
  CompletableFuture<Survey> take() {
    // A silent node draws the round out. A record from its end would discredit true answers from
    // its start, and so make a handover of milliseconds look like a shard without an owner.
    var known = new ArrayList<@Nullable ShardMetadata>();
    for (int shard = 0; shard < map.shardCount(); shard++) {
      known.add(map.record(shard));
    }
    return canvass.take().thenApply(heard -> Survey.of(heard.members(), known, heard.answers()));
  }

  private void gather(Iterator<ShardStatus> left, List<ReplicaReport> made, Consumer<Report> done) {
    for (int i = 0; i < REPLICAS_AT_ONCE && left.hasNext(); i++) {
      made.add(ReplicaReport.of(left.next(), stages));
    }
    if (left.hasNext()) {
      loop.after(PAUSE_NANOS, () -> gather(left, made, done));
    } else {
      done.accept(new Report(takesClients.getAsBoolean(), made));
    }
  }
}
