package dev.holdfast.server.admin;

import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out an operator's orders, each after a census of its own, so that none acts on what was
 * true a while ago. All are safe to repeat. Any thread may use it.
 */
public final class Orders {
  /** The body that must come with an order to declare a node lost. */
  public static final String SWITCHED_OFF = "switched off for good";

  /** The body that must come with an order to accept a loss. */
  public static final String WRITES_MAY_BE_LOST = "confirmed writes may be lost";

  private static final Logger log = LoggerFactory.getLogger(Orders.class);
  static final Response DONE = Inspector.ok(Map.of("done", true));

  private final Census census;
  private final ZooKeeperCoordinator coordinator;
  private final LongAdder acceptedLosses = new LongAdder();

  /**
   * The shards whose loss has been accepted.
   *
   * @param empty those of them of which no node that answered has any copy
   */
  public record Accepted(List<Integer> shards, List<Integer> empty) {}

  public Orders(Census census, ZooKeeperCoordinator coordinator, Metrics metrics) {
    this.census = census;
    this.coordinator = coordinator;
    metrics.counter(
        "accepted_losses",
        "Shards whose loss an operator has accepted through this node.",
        acceptedLosses::sum);
  }

  CompletableFuture<Response> drain(String name) {
    return withNode(
        name,
        (node, survey) -> {
          List<NodeId> up = survey.available().stream().map(Member::node).toList();
          return coordinator
              .drain(node, up)
              .thenCompose(outcome ->
                  outcome.state() == Member.State.ACTIVE
                      ? refuse(
                          "Each shard needs %d nodes, and only %d would be left."
                              .formatted(coordinator.settings().replicas(), outcome.othersActive()))
                      : report(node, Member.State.DRAINING, outcome.state()));
        });
  }

  CompletableFuture<Response> undrain(String name) {
    return withNode(name, (node, _) -> setState(node, Member.State.ACTIVE));
  }

  /** Rule D4. A node that shows any sign of life is plainly not switched off. */
  CompletableFuture<Response> declareLost(String name, String confirmation) {
    if (!confirmation.equals(SWITCHED_OFF)) {
      return unconfirmed(SWITCHED_OFF);
    }
    return withNode(
        name,
        (node, survey) -> {
          if (survey.up().contains(node)) {
            return refuse(node + " is running. Switch it off first, or drain it instead.");
          }
          if (coordinator.directory().hasSession(node)) {
            return refuse(
                "The coordinator has heard from %s in the last few seconds. If it is off, try again shortly."
                    .formatted(node));
          }
          return setState(node, Member.State.BARRED);
        });
  }

  /**
   * Rule D4. It touches only shards whose every member has answered or is barred. Under a
   * provisional record, that must hold for every node of the cluster (R6).
   */
  CompletableFuture<Response> acceptLoss(String confirmation) {
    if (!confirmation.equals(WRITES_MAY_BE_LOST)) {
      return unconfirmed(WRITES_MAY_BE_LOST);
    }
    return census.take().thenCompose(this::acceptLoss);
  }

  CompletableFuture<Response> finishUpgrade() {
    return coordinator
        .releases()
        .finishUpgrade()
        .thenCompose(rollout ->
            rollout
                .obstacle()
                .map(Orders::refuse)
                .orElseGet(() -> CompletableFuture.completedFuture(Inspector.ok(rollout))));
  }

  CompletableFuture<Response> losses() {
    return census.take().thenApply(survey -> Inspector.ok(Losses.of(survey)));
  }

  private CompletableFuture<Response> acceptLoss(Survey survey) {
    var survivors = new Survivors(survey);
    var proposals = new ArrayList<ShardMetadata>();
    var withoutCopy = new HashSet<Integer>();
    for (ShardHealth shard : survey.shards()) {
      if (shard.awaitsAcceptedLoss()) {
        var voters = survivors.votersFor(shard);
        if (voters.isEmpty()) {
          return refuse("Too few nodes are left to make a majority. Add a node first.");
        }
        proposals.add(shard.record().acceptingLoss(voters.get(), shard.bestLogOf(voters.get())));
        if (shard.hasNoCopy()) {
          withoutCopy.add(shard.record().shard());
        }
      }
    }
    var outcomes = proposals.stream().map(coordinator::write).toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          // A record that has moved on since the census is left for the operator to look at again.
          List<Integer> accepted =
              IntStream.range(0, proposals.size())
                  .filter(i -> outcomes.get(i).join().lossEpoch() >= proposals.get(i).lossEpoch())
                  .mapToObj(i -> proposals.get(i).shard())
                  .toList();
          List<Integer> empty = accepted.stream().filter(withoutCopy::contains).toList();
          acceptedLosses.add(accepted.size());
          if (!accepted.isEmpty()) {
            log.warn(
                "An operator has accepted the loss of writes to shards {}, and of messages to and"
                    + " from their objects. No copy is left of {}",
                accepted,
                empty);
          }
          return Inspector.ok(new Accepted(accepted, empty));
        });
  }

  private CompletableFuture<Response> withNode(
      String name, BiFunction<NodeId, Survey, CompletableFuture<Response>> order) {
    var node = new NodeId(name);
    if (coordinator.directory().find(node).isEmpty()) {
      return CompletableFuture.completedFuture(
          Problems.of(404, "not_found", "The cluster has no node of that name."));
    }
    return census.take().thenCompose(survey -> order.apply(node, survey));
  }

  private CompletableFuture<Response> setState(NodeId node, Member.State state) {
    return coordinator
        .setState(node, state)
        .thenCompose(member -> report(node, state, member.orElseThrow().state()));
  }

  private static CompletableFuture<Response> report(
      NodeId node, Member.State wanted, Member.State found) {
    if (found != wanted) {
      return refuse(node + " was declared lost, which cannot be undone.");
    }
    log.info("An operator has marked {} as {}", node, found);
    return CompletableFuture.completedFuture(DONE);
  }

  private static CompletableFuture<Response> refuse(String why) {
    return CompletableFuture.completedFuture(Problems.of(409, "refused", why));
  }

  private static CompletableFuture<Response> unconfirmed(String words) {
    return CompletableFuture.completedFuture(Problems.badRequest("The body must be: " + words));
  }
}
