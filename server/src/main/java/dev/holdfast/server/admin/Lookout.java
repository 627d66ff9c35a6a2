package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.upload.BackupStanding;
import dev.holdfast.runtime.backup.upload.ContinuousBackup;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.node.inspect.ObjectView;
import dev.holdfast.runtime.node.inspect.StateQuery;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lets any node tell an operator what the objects of all nodes are doing. */
public final class Lookout {
  private static final byte VITALS = (byte) 254;
  private static final byte PARKED = (byte) 253;
  private static final byte CALLS = (byte) 250;
  private static final byte BACKUP = (byte) 230;
  private static final int ASKINGS_MAX = 6;
  private static final Duration OUT_OF_MEMORY_SHOWN_FOR = Duration.ofMinutes(10);

  private final Canvass.Reach reach;
  private final Node node;
  private final Canvass<Vitals> vitals;
  private final Canvass<Parked> parked;
  private final Canvass<TroubledCalls> calls;
  private final Canvass<Optional<BackupStanding>> backup;
  private final OwnerOrders ownerOrders;
  private final OwnerRequests stateQueries;
  private final long startedAtNanos = System.nanoTime();

  public Lookout(
      Loop loop, Network network, Node node, Supplier<List<Member>> members, Metrics metrics) {
    this.node = node;
    reach = new Canvass.Reach(loop, network, node.replicator().self(), members);
    var meter = new VitalsMeter(loop, node, metrics);
    vitals =
        new Canvass<>(
            reach,
            new Canvass.Question<>(VITALS, ASKINGS_MAX, meter::take, Vitals::write, Vitals::read));
    parked =
        new Canvass<>(
            reach,
            new Canvass.Question<>(
                PARKED, ASKINGS_MAX, this::listParked, Parked::write, Parked::read));
    calls =
        new Canvass<>(
            reach,
            new Canvass.Question<>(
                CALLS, ASKINGS_MAX, this::listCalls, TroubledCalls::write, TroubledCalls::read));
    backup =
        new Canvass<>(
            new Canvass.Reach(loop, network, reach.self(), this::membersThatKnowBackups),
            new Canvass.Question<>(
                BACKUP,
                ASKINGS_MAX,
                done -> done.accept(node.shards().backup().standing()),
                BackupHealth::write,
                BackupHealth::read));
    ownerOrders = new OwnerOrders(reach, node);
    stateQueries =
        new OwnerRequests(reach, StateReader.PROTOCOL, new StateReader(loop, node.shards()));
  }

  /** Whether frames that begin with this byte are for {@link #onFrame}. */
  public static boolean speaks(byte protocol) {
    return switch (protocol) {
      case VITALS,
          PARKED,
          CALLS,
          BACKUP,
          OwnerOrders.PROTOCOL,
          OwnerOrders.UNANSWERED_PROTOCOL,
          StateReader.PROTOCOL ->
          true;
      default -> false;
    };
  }

  /** Call it on the loop. */
  public void onFrame(Peer from, byte[] frame) {
    switch (frame[0]) {
      case VITALS -> vitals.onFrame(from, frame);
      case PARKED -> parked.onFrame(from, frame);
      case CALLS -> calls.onFrame(from, frame);
      case BACKUP -> backup.onFrame(from, frame);
      case StateReader.PROTOCOL -> stateQueries.onFrame(from, frame);
      default -> ownerOrders.onFrame(from, frame);
    }
  }

  /** Call it on the loop. */
  public void onLinkClosed(NodeId peer) {
    vitals.onLinkClosed(peer);
    parked.onLinkClosed(peer);
    calls.onLinkClosed(peer);
    backup.onLinkClosed(peer);
  }

  /** Whether the node has lately had a crowd, or stalled. */
  CompletableFuture<Boolean> isPressed() {
    return reach
        .loop()
        .ask(() -> node.shards().hasCrowd() || node.replicator().probationNanosLeft() > 0);
  }

  CompletableFuture<Activity> activity() {
    return vitals.take().thenApply(Activity::of);
  }

  CompletableFuture<Parked> parked() {
    return parked.take().thenApply(Parked::ofAll);
  }

  CompletableFuture<BackupHealth> backup() {
    return backup.take().thenApply(BackupHealth::of);
  }

  private List<Member> membersThatKnowBackups() {
    return reach.members().get().stream()
        .filter(it ->
            node.shards().backup().hasFormat()
                || reach.network().speaks(it.node(), ContinuousBackup.LINK_VERSION))
        .toList();
  }

  CompletableFuture<TroubledCalls> calls() {
    return calls.take().thenApply(TroubledCalls::ofAll);
  }

  /** Empty if the owner did not answer in time. */
  CompletableFuture<Optional<ObjectView>> state(NodeId owner, StateQuery query) {
    return stateQueries
        .ask(owner, query.write(new Encoder()))
        .thenApply(rows -> rows.map(it -> ObjectView.of(query, it)));
  }

  OwnerOrders ownerOrders() {
    return ownerOrders;
  }

  /** Tells the balancer of a load that is yet to come. */
  CompletableFuture<?> expect(int shard, long writesPerSecond, Duration time) {
    return CompletableFuture.runAsync(
        () -> node.replicator().expect(shard, writesPerSecond, time.toNanos()), reach.loop());
  }

  private void listCalls(Consumer<TroubledCalls> done) {
    node.shards()
        .troubledCalls(
            all -> done.accept(TroubledCalls.ofOneNode(all, node.shards().callsInDoubt())));
  }

  private void listParked(Consumer<Parked> done) {
    node.shards()
        .parked(all -> done.accept(Parked.ofOneNode(node.shards().stopped(), all, outOfMemory())));
  }

  /** A heap may be filled with no event to blame, and the node's quick return would hide that. */
  private List<String> outOfMemory() {
    boolean lately = System.nanoTime() - startedAtNanos < OUT_OF_MEMORY_SHOWN_FOR.toNanos();
    return lately && node.replicator().lastRunRanOutOfMemory()
        ? List.of(node.replicator().self().node().toString())
        : List.of();
  }
}
