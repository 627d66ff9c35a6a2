package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Promise.SAVED_WRITES_SURVIVE;
import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A large cluster with production's settings, which loses a node and then a zone while holds are
 * under way. Nodes compute in no time, so the times are those of the protocol and of the
 * coordinator's queue. The counts are what a real cluster would have to carry.
 */
final class FleetDrill {
  /** Two zones must still have room for three replicas after the first loss. */
  static final int NODES_MIN = 6;

  private static final int ZONES = 3;
  private static final int SHARDS_PER_NODE = 16;
  private static final long TIMEOUT = seconds(120);

  /**
   * What one event cost, from the moment that it happened until every shard was at full strength.
   *
   * @param orphans shards that were left without an owner
   * @param queueNanos the longest wait at the coordinator, after all were served
   * @param links for each node afterwards, how many others it sends heartbeats to
   * @param heartbeats for each node afterwards, how many it sends in a second
   */
  record Stage(
      String name,
      int orphans,
      long servedNanos,
      long operationsUntilServed,
      long fullStrengthNanos,
      long operations,
      long queueNanos,
      IntSummaryStatistics links,
      IntSummaryStatistics heartbeats) {
    static final String HEADING =
        """
                   shards   all served again    full strength             for each node: mean, most
                   unowned  after  coordinator  after  coordinator queue  links     heartbeats a second\
        """;

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%-10s %7d %5.2f s %8d ops %4.1f s %8d ops %4.1f s %4.1f %3d  %4.0f %4d",
          name,
          orphans,
          servedNanos / 1e9,
          operationsUntilServed,
          fullStrengthNanos / 1e9,
          operations,
          queueNanos / 1e9,
          links.getAverage(),
          links.getMax(),
          heartbeats.getAverage(),
          heartbeats.getMax());
    }
  }

  private record Purchase(BoxOffice office, Errand hold) {}

  private final World world;
  private final Cluster cluster;
  private final List<Purchase> purchases = new ArrayList<>();

  FleetDrill(int nodes, int coordinatorRate, long seed) {
    var layout =
        new Layout(
            nodes,
            ZONES,
            0,
            3,
            nodes * SHARDS_PER_NODE,
            micros(200),
            micros(300),
            millis(1),
            Settings.DEFAULTS,
            Limits.DEFAULTS,
            Layout.LONG_SESSION_NANOS);
    world = new World(layout, new Dice(seed), new Options(false, null, false));
    world.scheduler.allowStepsTimes(nodes);
    cluster = world.cluster;
    cluster.coordinator().publishEvery(millis(200));
    cluster.coordinator().turnstile().limitTo(coordinatorRate);
  }

  /** Starts every node at once, and then makes two shows for each. */
  Stage start() {
    Stage stage = recover("start", () -> cluster.machines().forEach(Machine::start));
    await(
        IntStream.range(0, 2 * cluster.layout().nodes())
            .mapToObj(i -> world.addShow("show" + i, 100, 0, 3_600_000).create(() -> {}).persist())
            .toList());
    return stage;
  }

  /** It is the first node, which is also the balancer. */
  Stage loseNode() {
    return lose("one node", List.of(cluster.machines().getFirst()));
  }

  Stage loseZone() {
    String zone = cluster.machines().get(1).zone();
    return lose(
        "one zone", cluster.machines().stream().filter(m -> m.zone().equals(zone)).toList());
  }

  int holdsConfirmed() {
    return purchases.size();
  }

  /** The machines go silent, with some holds confirmed and others on their way. */
  private Stage lose(String name, List<Machine> victims) {
    buyOneSeatOfEachShow();
    world.scheduler.runFor(millis(50));
    buyOneSeatOfEachShow();
    world.scheduler.runFor(micros(700));
    Stage stage = recover(name, () -> victims.forEach(Machine::destroy));
    requireEveryHold();
    return stage;
  }

  private void buyOneSeatOfEachShow() {
    int seat = purchases.size() / world.offices.size();
    for (BoxOffice office : world.offices) {
      String buyer = Provider.APPROVED + purchases.size();
      purchases.add(new Purchase(office, office.hold(buyer, List.of(seat), null, true).persist()));
    }
  }

  private void requireEveryHold() {
    await(purchases.stream().map(Purchase::hold).toList());
    var reads = new ArrayList<Errand>();
    for (Purchase purchase : purchases) {
      Answer granted = purchase.hold().outcome().orElseThrow();
      PROGRESS.check(granted.status() == 201, () -> "a free seat could not be held: " + granted);
      String hold = granted.json().required("hold").stringValue();
      reads.add(purchase.office().readHold(hold).persist());
    }
    await(reads);
    for (Errand read : reads) {
      SAVED_WRITES_SURVIVE.check(read.outcome().orElseThrow().status() == 200, read::toString);
    }
  }

  private Stage recover(String name, Runnable event) {
    long began = world.scheduler.now();
    long operationsBefore = operations();
    event.run();
    IntPredicate served = shard -> cluster.service(shard).isPresent();
    int orphans = shardsNot(served).size();
    awaitShards(served, millis(10), "served");
    long servedNanos = world.scheduler.now() - began;
    long operationsUntilServed = operations() - operationsBefore;
    cluster.coordinator().turnstile().takeLongestWaitNanos();
    awaitShards(this::isAtFullStrength, millis(500), "at full strength");
    long fullStrengthNanos = world.scheduler.now() - began;
    long operations = operations() - operationsBefore;
    List<List<NodeId>> heartbeats = heartbeatsOfOneSecond();
    return new Stage(
        name,
        orphans,
        servedNanos,
        operationsUntilServed,
        fullStrengthNanos,
        operations,
        cluster.coordinator().turnstile().takeLongestWaitNanos(),
        heartbeats.stream().mapToInt(to -> Set.copyOf(to).size()).summaryStatistics(),
        heartbeats.stream().mapToInt(List::size).summaryStatistics());
  }

  /** An owner may not have noticed yet that a voter is gone. */
  private boolean isAtFullStrength(int shard) {
    return cluster.coordinator().record(shard).members().stream()
            .allMatch(node -> cluster.machine(node).isRunning())
        && cluster.service(shard).filter(ShardStatus::isAtFullStrength).isPresent();
  }

  private long operations() {
    return cluster.coordinator().writes() + cluster.coordinator().freshReads();
  }

  /** For each node, to whom they went. */
  private List<List<NodeId>> heartbeatsOfOneSecond() {
    Map<NodeId, List<NodeId>> sent = new HashMap<>();
    cluster
        .network()
        .intercept(frame -> {
          if (frame.bytes()[0] == Replicator.PROTOCOL
              && MessageCodec.decode(frame.bytes()) instanceof Message.Heartbeat) {
            sent.computeIfAbsent(frame.from().node(), _ -> new ArrayList<>()).add(frame.to());
          }
          return false;
        });
    world.scheduler.runFor(seconds(1));
    cluster.network().intercept(_ -> false);
    return List.copyOf(sent.values());
  }

  private Set<Integer> shardsNot(IntPredicate well) {
    var shards = new HashSet<Integer>();
    IntStream.range(0, cluster.layout().shards()).filter(well.negate()).forEach(shards::add);
    return shards;
  }

  /** Until each shard has been well at some look; the balancer may move it again afterwards. */
  private void awaitShards(IntPredicate well, long poll, String what) {
    long deadline = world.scheduler.now() + TIMEOUT;
    for (Set<Integer> ill = shardsNot(well); !ill.isEmpty(); ill.removeIf(well::test)) {
      int count = ill.size();
      PROGRESS.check(world.scheduler.now() < deadline, () -> count + " shards are not " + what);
      world.scheduler.runFor(poll);
    }
  }

  private void await(List<Errand> errands) {
    for (Errand errand : errands) {
      boolean answered = world.scheduler.runUntil(() -> errand.outcome().isPresent(), TIMEOUT);
      PROGRESS.check(answered, () -> "no answer to " + errand);
    }
  }
}
