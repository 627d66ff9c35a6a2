package dev.holdfast.server.admin;

import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Rollout;
import dev.holdfast.json.Json;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.node.inspect.StateQuery;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers an operator's questions about a running node and its cluster, and passes on the hints
 * that need no census, unlike {@link Orders}. Any thread may use it.
 */
public final class Inspector {
  private static final int COORDINATOR_TIMEOUT_MILLIS = 500;
  private static final int CALL_ID_LENGTH_MAX = 4096;

  /** Far above any name that is listed. A timer's 1,024 bytes may each take six characters. */
  private static final int NAME_LENGTH_MAX = 64 << 10;

  private static final int PAGE_ENTRIES = 20;
  private static final Response SILENT_OWNER =
      Problems.of(503, "unavailable", "The object's owner did not answer in time. Try again.");
  private static final Response NO_OWNER =
      Problems.of(503, "unavailable", "The object's shard has no known owner yet.");

  private final AppDefinition appDefinition;
  private final Census census;
  private final Lookout lookout;
  private final ZooKeeperCoordinator coordinator;
  private final ShardMap map;

  /** Where an object is. */
  public record Placement(String owner, List<String> replicas, long epoch, int shard) {}

  public Inspector(
      AppDefinition appDefinition,
      ShardMap map,
      Census census,
      Lookout lookout,
      ZooKeeperCoordinator coordinator) {
    this.lookout = lookout;
    this.appDefinition = appDefinition;
    this.census = census;
    this.coordinator = coordinator;
    this.map = map;
  }

  CompletableFuture<Response> cluster() {
    return census
        .take()
        .thenApply(survey -> ClusterHealth.of(survey, coordinator.isConnected()))
        .thenCompose(this::nameMismatches)
        .thenApply(Inspector::ok);
  }

  /** Only the coordinator knows what the nodes run, so while that is away this lists none. */
  CompletableFuture<Rollout> rollout() {
    return coordinator
        .releases()
        .rollout()
        .orTimeout(COORDINATOR_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> new Rollout(format(), List.of(), List.of(), List.of()));
  }

  int format() {
    return coordinator.releases().format();
  }

  CompletableFuture<Roll> nodes() {
    return CompletableFuture.completedFuture(Roll.of(coordinator));
  }

  CompletableFuture<Response> object(String type, String id) {
    return withObject(type, id, object -> newestRecord(object).thenApply(Inspector::placement));
  }

  /** {@code parameters} gives those of the request's query. */
  CompletableFuture<Response> state(
      String type, String id, Function<String, Optional<String>> parameters) {
    String name = parameters.apply("name").orElse("");
    String after = parameters.apply("after").orElse(null);
    int limit =
        parameters
            .apply("limit")
            .map(it -> it.matches("[0-9]{1,9}") ? Integer.parseInt(it) : 0)
            .orElse(PAGE_ENTRIES);
    return withOwner(
        type,
        id,
        (object, owner) ->
            lookout
                .state(owner, new StateQuery(object, name, after, limit))
                .thenApply(view -> view.map(Inspector::ok).orElse(SILENT_OWNER)));
  }

  CompletableFuture<Response> shard(int number) {
    return census
        .take()
        .thenApply(survey ->
            survey.shards().stream()
                .filter(it -> it.record().shard() == number)
                .findAny()
                .map(it -> ok(ShardDetail.of(it)))
                .orElse(Problems.of(404, "not_found", "No shard of that number is known.")));
  }

  CompletableFuture<Boolean> isPressed() {
    return lookout.isPressed();
  }

  CompletableFuture<Activity> activity() {
    return lookout.activity();
  }

  CompletableFuture<Parked> parked() {
    return lookout.parked();
  }

  CompletableFuture<BackupHealth> backup() {
    return lookout.backup();
  }

  CompletableFuture<TroubledCalls> calls() {
    return lookout.calls();
  }

  CompletableFuture<Response> orderOwner(
      OwnerOrders.Order order, String type, String id, String name) {
    int lengthMax = order == OwnerOrders.Order.DROP_EVENT ? NAME_LENGTH_MAX : CALL_ID_LENGTH_MAX;
    if (name.isEmpty() || name.length() > lengthMax) {
      return CompletableFuture.completedFuture(
          Problems.badRequest("The body must be a call's id or an event's name, as it is listed."));
    }
    return give(order, type, id, name);
  }

  /** For an order that names no call or event. */
  CompletableFuture<Response> orderOwner(OwnerOrders.Order order, String type, String id) {
    return give(order, type, id, "");
  }

  CompletableFuture<Response> expect(String type, String id, int writesPerSecond, int minutes) {
    return withObject(
        type,
        id,
        object ->
            lookout
                .expect(object.shard(map), writesPerSecond, Duration.ofMinutes(minutes))
                .thenApply(_ -> Orders.DONE));
  }

  private CompletableFuture<Response> give(
      OwnerOrders.Order order, String type, String id, String name) {
    return withOwner(
        type,
        id,
        (object, owner) ->
            lookout
                .ownerOrders()
                .give(owner, order, object, name)
                .thenApply(it -> tell(it, object, owner)));
  }

  /**
   * A node that is silent, though the coordinator hears it, may be of a release that has no link to
   * this one.
   */
  private CompletableFuture<ClusterHealth> nameMismatches(ClusterHealth health) {
    boolean inDoubt =
        health.coordinatorUp()
            && health.nodes().stream()
                .anyMatch(
                    it -> !it.up() && coordinator.directory().hasSession(new NodeId(it.name())));
    return inDoubt
        ? rollout().thenApply(it -> health.withMismatches(it.unableToLinkTo(Build.CURRENT)))
        : CompletableFuture.completedFuture(health);
  }

  /** The node's map may lag a takeover, so it stands in only for a coordinator that is away. */
  private CompletableFuture<@Nullable ShardMetadata> newestRecord(ObjectAddress object) {
    int shard = object.shard(map);
    return coordinator
        .read(shard)
        .orTimeout(COORDINATOR_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .<@Nullable ShardMetadata>handle(
            (fresh, failure) -> failure == null ? fresh : map.record(shard));
  }

  private static Response tell(OwnerOrders.Outcome outcome, ObjectAddress object, NodeId owner) {
    return switch (outcome) {
      case DONE -> Orders.DONE;
      case NO_SUCH_CALL ->
          Problems.of(
              404,
              "not_found",
              object
                  + " has no such open call. It may have been answered or ended. See holdfast"
                  + " calls, and holdfast parked for an answer that is parked.");
      case NO_SUCH_EVENT ->
          Problems.of(
              404,
              "not_found",
              "holdfast parked lists no such event of "
                  + object
                  + ". It may have been handled or dropped already.");
      case UNKNOWN ->
          Problems.of(
              503,
              "unavailable",
              "The object's owner has not confirmed the order, which may or may not take effect."
                  + " Repeat it.");
      case NOT_GIVEN ->
          Problems.of(
              503,
              "unavailable",
              "Nothing was done: the object's owner, %s, is out of reach or runs an earlier release. Repeat the order, or give it at that node's admin port."
                  .formatted(owner.name()));
    };
  }

  private CompletableFuture<Response> withOwner(
      String type,
      String id,
      BiFunction<ObjectAddress, NodeId, CompletableFuture<Response>> action) {
    return withObject(
        type,
        id,
        object ->
            newestRecord(object)
                .thenCompose(record -> {
                  Peer owner = record == null ? null : record.owner();
                  return owner == null
                      ? CompletableFuture.completedFuture(NO_OWNER)
                      : action.apply(object, owner.node());
                }));
  }

  private CompletableFuture<Response> withObject(
      String type, String id, Function<ObjectAddress, CompletableFuture<Response>> action) {
    // A retired type may still have parked events, which only an operator can drop.
    if (!appDefinition.hasType(type)
        && !(ObjectAddress.isName(type) && appDefinition.retired().contains(type))) {
      return CompletableFuture.completedFuture(
          Problems.of(404, "not_found", "The application has no such type of object."));
    }
    if (!ObjectAddress.isName(id)) {
      return CompletableFuture.completedFuture(
          Problems.badRequest("An id must be " + ObjectAddress.NAME_RULE + "."));
    }
    return action.apply(new ObjectAddress(type, id));
  }

  private static Response placement(@Nullable ShardMetadata record) {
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
