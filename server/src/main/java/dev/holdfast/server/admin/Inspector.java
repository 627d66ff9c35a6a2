package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedMessage;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.coordinator.ZooKeeperCoordinator;
import dev.holdfast.server.loop.Loop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers an operator's questions about a running node and its cluster. Any thread may use it. */
public final class Inspector {
  private static final int COORDINATOR_PATIENCE_MILLIS = 500;
  private static final Response NO_OWNER =
      Problems.of(503, "unavailable", "The object's shard has no known owner yet.");

  private final Loop loop;
  private final Node node;
  private final Blueprint blueprint;
  private final Census census;
  private final ZooKeeperCoordinator coordinator;
  private final ShardMap map;

  private record Placement(String owner, List<String> replicas, long epoch, int shard) {}

  private record Parked(
      String receiver, String sender, String message, long waiting, String failure) {
    static Parked of(ParkedMessage it) {
      return new Parked(
          it.receiver().toString(),
          it.sender().toString(),
          it.message(),
          it.waiting(),
          it.failure());
    }
  }

  public Inspector(
      Loop loop, Node node, Blueprint blueprint, Census census, ZooKeeperCoordinator coordinator) {
    this.loop = loop;
    this.node = node;
    this.blueprint = blueprint;
    this.census = census;
    this.coordinator = coordinator;
    this.map = node.replicator().map();
  }

  CompletableFuture<Response> cluster() {
    return census
        .take()
        .thenApply(survey -> ok(ClusterHealth.of(survey, coordinator.isConnected())));
  }

  CompletableFuture<Roll> nodes() {
    return CompletableFuture.completedFuture(Roll.of(coordinator));
  }

  CompletableFuture<Response> object(String type, String id) {
    return withObject(type, id, object -> newestRecord(object).thenApply(Inspector::placement));
  }

  /** Lists the parked messages of the shards that this node owns. */
  CompletableFuture<Response> parked() {
    return parkedHere()
        .thenApply(all -> ok(Map.of("parked", all.stream().map(Parked::of).toList())));
  }

  /** Tries one object's parked messages again, if this node owns it. */
  CompletableFuture<Response> retryParked(String type, String id) {
    return withObject(type, id, this::retryIfOwner);
  }

  private CompletableFuture<Response> retryIfOwner(ObjectAddress receiver) {
    return newestRecord(receiver)
        .thenCompose(record -> {
          Peer owner = record == null ? null : record.owner();
          if (owner == null) {
            return CompletableFuture.completedFuture(NO_OWNER);
          }
          if (!owner.equals(node.replicator().self())) {
            return CompletableFuture.completedFuture(
                Problems.of(421, "not_owner", "Ask the object's owner, " + owner.node() + "."));
          }
          return parkedHere()
              .thenCompose(parked -> retryAll(receiver, parked))
              .thenApply(count -> ok(Map.of("retried", count)));
        });
  }

  private CompletableFuture<Integer> retryAll(ObjectAddress receiver, List<ParkedMessage> parked) {
    var count = CompletableFuture.completedFuture(0);
    for (ParkedMessage message : parked) {
      if (message.receiver().equals(receiver)) {
        var accepted = new CompletableFuture<Boolean>();
        loop.execute(() -> node.retryParked(receiver, message.sender(), accepted::complete));
        count = count.thenCombine(accepted, (sum, yes) -> yes ? sum + 1 : sum);
      }
    }
    return count;
  }

  private CompletableFuture<List<ParkedMessage>> parkedHere() {
    var parked = new CompletableFuture<List<ParkedMessage>>();
    loop.execute(() -> node.parked(found -> parked.completeAsync(() -> found)));
    return parked;
  }

  /** The node's map may lag a takeover, so it stands in only for a coordinator that is away. */
  private CompletableFuture<@Nullable ShardRecord> newestRecord(ObjectAddress object) {
    int shard = object.shard(map);
    return coordinator
        .read(shard)
        .orTimeout(COORDINATOR_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .<@Nullable ShardRecord>handle(
            (fresh, failure) -> failure == null ? fresh : map.record(shard));
  }

  private CompletableFuture<Response> withObject(
      String type, String id, Function<ObjectAddress, CompletableFuture<Response>> action) {
    if (!blueprint.hasType(type)) {
      return CompletableFuture.completedFuture(
          Problems.of(404, "not_found", "The application has no such type of object."));
    }
    if (!ObjectAddress.isName(id)) {
      return CompletableFuture.completedFuture(
          Problems.badRequest("An id must be " + ObjectAddress.NAME_RULE + "."));
    }
    return action.apply(new ObjectAddress(type, id));
  }

  private static Response placement(@Nullable ShardRecord record) {
    Peer owner = record == null ? null : record.owner();
    if (record == null || owner == null) {
      return NO_OWNER;
    }
    List<String> replicas = record.electors().stream().map(NodeId::name).toList();
    return ok(new Placement(owner.node().name(), replicas, record.epoch(), record.shard()));
  }

  static Response ok(Object body) {
    return new Response(200, Json.write(body));
  }
}
