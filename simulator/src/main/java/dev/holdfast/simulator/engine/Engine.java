package dev.holdfast.simulator.engine;

import dev.holdfast.replication.OwnershipListener;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.TimeLimit;
import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.runtime.serving.feed.Feeds;
import dev.holdfast.runtime.serving.request.Ingress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * The production runtime of one node that owns one shard, for one ownership. Its threads take turns
 * on the caller's, and time passes in steps.
 */
final class Engine implements Clock, Network {
  static final long STEP_NANOS = 500_000;

  private static final long BEGINNING_MILLIS = 1_800_000_000_000L;

  final Meter worker = new Meter();
  final Meter loop = new Meter();
  final Meter calls = new Meter();
  final MemoryLog log;

  private final MemoryStore store;
  private final Approver provider = new Approver(this);
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
  private final Shards shards;
  private final OwnershipListener engine;
  private final Ingress desk;
  private long nanos;

  /** Serves what is in a store, as its {@code epoch}th owner. */
  Engine(AppDefinition application, MemoryStore store, int epoch) {
    this.store = store;
    var self = new Peer(new NodeId("engine"), 1, epoch);
    var map = new ShardMap(1);
    Limits limits = Limits.DEFAULTS;
    var ports =
        new RuntimePorts(
            loopTasks::add,
            workerTasks::add,
            this,
            new Random(epoch),
            provider,
            RuntimeMetrics.NONE,
            TimeLimit.NONE,
            () -> false,
            () -> 0,
            () -> 0,
            () -> Integer.MAX_VALUE);
    var feeds =
        new Feeds(
            self.node(),
            application::build,
            map,
            this,
            this,
            (_, _) -> {},
            limits.nodeViewBytes(),
            limits.feedFanOut(),
            TimeLimit.NONE);
    var detours = new Detours(self.node(), this, this, (_, _) -> {});
    shards = new Shards(self, map, detours, store, application, feeds.subscribers(), ports, limits);
    desk = new Ingress(shards.forwarder(), shards.replyWaiters(), ports);

    ShardMetadata record = ShardMetadata.initial(0, List.of(new ReplicaId(self.node(), 1)));
    while (record.epoch() < epoch) {
      record = record.claimedBy(self);
    }
    map.learn(record);
    log = new MemoryLog(self, epoch);
    engine = shards.open(log);
  }

  /** Submits requests, and runs all that one step brings. Its entries are committed by the next. */
  void step(List<ObjectRequest> requests, Consumer<Response> done) {
    nanos += STEP_NANOS;
    boolean ticks = nanos % Settings.TICK_NANOS == 0;
    if (ticks) {
      log.applyTo(store);
    }
    log.acknowledge();
    loop.measure(() -> {
      engine.advanced();
      requests.forEach(request -> desk.submit(request, done));
      if (ticks) {
        shards.tick();
      }
      runLoop();
    });
    while (provider.hasWork() || !workerTasks.isEmpty() || !loopTasks.isEmpty()) {
      if (provider.hasWork()) {
        calls.measure(provider::run);
      } else if (!workerTasks.isEmpty()) {
        worker.measure(this::runWorkers);
      } else {
        loop.measure(this::runLoop);
      }
    }
  }

  void setProviderDown(boolean down) {
    provider.setDown(down);
  }

  boolean hasOpenCalls() {
    return shards.stats().pendingCalls() > 0;
  }

  long allocatedBytes() {
    return worker.allocatedBytes() + loop.allocatedBytes() + calls.allocatedBytes();
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return BEGINNING_MILLIS + nanos / 1_000_000;
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    throw new IllegalStateException("there is no node called " + to);
  }

  @Override
  public boolean hasRoom(NodeId to) {
    return true;
  }

  private void runLoop() {
    do {
      while (!loopTasks.isEmpty()) {
        loopTasks.remove().run();
      }
      shards.flush();
    } while (!loopTasks.isEmpty());
  }

  private void runWorkers() {
    while (!workerTasks.isEmpty()) {
      workerTasks.remove().run();
    }
  }
}
