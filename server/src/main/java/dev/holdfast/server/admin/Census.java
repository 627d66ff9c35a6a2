package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.port.Network;
import dev.holdfast.server.loop.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Asks every node how its replicas are doing. */
public final class Census {
  /** The first byte of a census's frames. */
  public static final byte PROTOCOL = (byte) 255;

  private static final int ASKINGS_MAX = 4;

  private final ShardMap map;
  private final Canvass<List<ReplicaReport>> canvass;

  /** The suppliers are called on the loop. */
  public Census(
      Loop loop,
      Network network,
      Peer self,
      ShardMap map,
      Supplier<List<Member>> members,
      Supplier<List<ShardStatus>> replicas,
      IntPredicate sealed) {
    this.map = map;
    canvass =
        new Canvass<>(
            new Canvass.Reach(loop, network, self, members),
            new Canvass.Question<>(
                PROTOCOL,
                ASKINGS_MAX,
                done ->
                    done.accept(
                        replicas.get().stream().map(it -> ReplicaReport.of(it, sealed)).toList()),
                (reports, out) -> out.list(reports, ReplicaReport::write),
                in -> in.list(ReplicaReport::read)));
  }

  /** Call it on the loop. */
  public void onFrame(Peer from, byte[] frame) {
    canvass.onFrame(from, frame);
  }

  /** Call it on the loop. */
  public void onLinkClosed(NodeId node) {
    canvass.onLinkClosed(node);
  }

  /** Any thread may call it. The answer comes within about two seconds. */
  CompletableFuture<Survey> take() {
    return canvass.take().thenApply(heard -> Survey.of(heard.members(), map, heard.answers()));
  }
}
