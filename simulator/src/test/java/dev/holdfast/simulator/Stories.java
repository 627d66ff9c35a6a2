package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.LossAcceptor;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * The words in which scripted scenarios are told. Each story has one show, whose first owner is
 * {@code a}. Every check of a random seed is on throughout, and a story that fails prints its
 * trace.
 */
abstract class Stories {
  boolean omniscient = true;
  Settings settings = Settings.DEFAULTS;
  Limits limits = Limits.DEFAULTS;
  Dice dice = new Dice(1);
  int shards = 1;
  long sessionNanos = Layout.LONG_SESSION_NANOS;

  World world;
  BoxOffice show;
  Machine a;
  Machine b;
  Machine c;
  Machine d;
  Machine e;
  Machine f;

  private final List<String> trace = new ArrayList<>();
  private final List<Withheld> withheld = new ArrayList<>();
  private int buyers;
  private long refusalsAtFounding;

  @RegisterExtension
  final TestWatcher tellOnFailure =
      new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, Throwable cause) {
          trace.forEach(System.out::println);
        }
      };

  void givenReplicas(int replicas) {
    givenReplicasAndSpares(replicas, 0);
  }

  void givenReplicasAndSpares(int replicas, int spares) {
    givenNodes(replicas + spares, replicas, spares);
    assertThat(owner()).isSameAs(a);
  }

  /** With shards on more nodes than one shard has replicas, any node may own the show. */
  void givenNodes(int nodes, int replicas, int spares) {
    givenMachines(nodes, replicas, spares);
    machines().forEach(Machine::start);
    givenTheShow();
  }

  /** No node has started yet. */
  void givenMachines(int nodes, int replicas, int spares) {
    var layout =
        new Layout(
            nodes,
            nodes,
            spares,
            replicas,
            shards,
            micros(200),
            micros(300),
            millis(1),
            settings,
            limits,
            sessionNanos);
    world = new World(layout, dice, new Options(omniscient, trace::add, false));
    world.cluster.network().intercept(frame -> withheld.stream().anyMatch(w -> w.takes(frame)));
    var machines = Stream.concat(machines().stream(), Stream.generate(() -> null)).iterator();
    a = machines.next();
    b = machines.next();
    c = machines.next();
    d = machines.next();
    e = machines.next();
    f = machines.next();
  }

  void givenTheShow() {
    show = world.addShow("gala", 1000, 0, 3_600_000);
    answer(show.create(() -> {}).persist());
    pass(seconds(1));
    refusalsAtFounding = refusalsEver();
  }

  /** Mends everything, and checks that the cluster recovers and that all the books agree. */
  void itEndsWell() {
    List.copyOf(withheld).forEach(Withheld::release);
    heal();
    for (Machine machine : machines()) {
      machine.drive().carryOn();
      machine.resume();
      machine.start();
    }
    var reckoning = new Reckoning(world);
    reckoning.awaitFullStrength();
    // A request that still waits for a credit could change a show between two pages of its audit.
    await(() -> machines().stream().noneMatch(Stories::hasUnansweredRequests));
    reckoning.audit();
  }

  private static boolean hasUnansweredRequests(Machine machine) {
    return machine.node().filter(it -> it.shards().forwarder().pendingCount() > 0).isPresent();
  }

  // Time.

  void pass(long nanos) {
    world.scheduler.runFor(nanos);
  }

  void await(BooleanSupplier condition) {
    assertThat(world.scheduler.runUntil(condition, seconds(20))).as("what was awaited").isTrue();
  }

  void awaitNext(Moment moment) {
    long before = world.story.countOf(moment);
    await(() -> world.story.countOf(moment) > before);
  }

  Machine awaitOwnerOtherThan(Machine deposed) {
    await(() -> world.cluster.service(0).isPresent() && owner() != deposed);
    return owner();
  }

  // Buyers.

  /** Asks one node, once, for a seat. */
  Errand ask(Machine node, int seat) {
    return show.hold(Provider.APPROVED + ++buyers, List.of(seat), null, true).sendTo(node);
  }

  /** Holds a seat through one node, and returns the hold's id. */
  String hold(Machine node, int seat) {
    Answer answer = answer(ask(node, seat));
    assertThat(answer.status()).isEqualTo(201);
    return answer.json().required("hold").stringValue();
  }

  Errand read(Machine node, int seat) {
    return show.readSeat(seat).sendTo(node);
  }

  /** The hold that has the seat, as a node now says, or null. */
  String holder(Machine node, int seat) {
    return answer(read(node, seat)).json().required("hold").stringValue(null);
  }

  Answer answer(Errand errand) {
    await(() -> errand.outcome().isPresent());
    return errand.outcome().orElseThrow();
  }

  /** Lets a long time go by, in which these must wait or be told to try again. */
  void assertUnanswered(Errand... errands) {
    pass(seconds(5));
    assertThat(errands).allSatisfy(errand -> assertThat(errand.outcome()).isEmpty());
  }

  /**
   * Leaves out the refusals of the first show's creation, which is sent before any owner serves.
   */
  long refusals() {
    return refusalsEver() - refusalsAtFounding;
  }

  private long refusalsEver() {
    return world.story.countOf(Moment.REFUSED_OVERLOADED)
        + world.story.countOf(Moment.REFUSED_UNAVAILABLE);
  }

  // The cluster.

  List<Machine> machines() {
    return world.cluster.machines();
  }

  Machine owner() {
    return world.cluster.candidateOf(0).orElseThrow();
  }

  ShardMetadata record() {
    return world.cluster.coordinator().record(0);
  }

  ShardStatus status(Machine machine) {
    return machine.status(0).orElseThrow();
  }

  void restart(Machine machine) {
    machine.kill();
    machine.start();
    await(() -> machine.node().isPresent());
  }

  /**
   * For a request that an owner declines for a few milliseconds, as the balancer would repeat it.
   */
  void insist(Machine owner, Predicate<Replicator> request) {
    var verdicts = new ArrayList<Boolean>();
    while (true) {
      int asked = verdicts.size();
      owner.node().orElseThrow().post(node -> verdicts.add(request.test(node.replicator())));
      await(() -> verdicts.size() > asked);
      if (verdicts.getLast()) {
        return;
      }
      assertThat(asked).as("milliseconds for which the owner declined").isLessThan(50);
      pass(millis(1));
    }
  }

  void beginMove(Machine... voters) {
    List<ReplicaId> seats = Stream.of(voters).map(Machine::replica).toList();
    owner()
        .node()
        .orElseThrow()
        .post(node -> assertThat(node.replicator().move(0, seats)).isTrue());
  }

  void move(Machine... voters) {
    beginMove(voters);
    awaitNext(Moment.CHANGE_SETTLED);
    pass(seconds(1));
  }

  void acceptLoss(Machine... survivors) {
    new LossAcceptor(world.cluster).accept(0, List.of(survivors));
  }

  // The network.

  /** Parts these from all other nodes, though not from each other or from the coordinator. */
  void partition(Machine... side) {
    for (Machine inside : side) {
      for (Machine other : machines()) {
        if (!List.of(side).contains(other)) {
          world.cluster.network().cut(inside.id(), other.id(), Cut.DROPS);
          world.cluster.network().cut(other.id(), inside.id(), Cut.DROPS);
        }
      }
    }
  }

  void loseCoordinator(Machine... machines) {
    Stream.of(machines).forEach(machine -> world.cluster.coordinator().cutOff(machine.id()));
  }

  void regainCoordinator(Machine machine) {
    world.cluster.coordinator().reconnect(machine.id());
  }

  void healLinks() {
    world.cluster.network().healAll();
  }

  void heal() {
    healLinks();
    machines().forEach(this::regainCoordinator);
  }

  Withheld withhold(Predicate<Frame> which) {
    withheld.add(new Withheld(which));
    return withheld.getLast();
  }

  /** Returns a list that gains each such frame as it is sent. They go on their way. */
  List<Frame> overhear(Predicate<Frame> which) {
    var heard = new ArrayList<Frame>();
    withhold(frame -> which.test(frame) && !heard.add(frame));
    return heard;
  }

  static Predicate<Frame> from(Machine machine) {
    return frame -> frame.from().node().equals(machine.id());
  }

  static Predicate<Frame> to(Machine machine) {
    return frame -> frame.to().equals(machine.id());
  }

  static Predicate<Frame> any(Class<? extends Message> kind) {
    return frame -> messageOf(frame).filter(kind::isInstance).isPresent();
  }

  static Predicate<Frame> appends(Predicate<Message.Append> which) {
    return any(Message.Append.class)
        .and(frame -> which.test((Message.Append) messageOf(frame).orElseThrow()));
  }

  static Predicate<Frame> acks(Predicate<Message.Ack> which) {
    return any(Message.Ack.class)
        .and(frame -> which.test((Message.Ack) messageOf(frame).orElseThrow()));
  }

  static Predicate<Frame> entries() {
    return appends(append -> !append.entries().isEmpty());
  }

  private static Optional<Message> messageOf(Frame frame) {
    return Optional.of(frame.bytes())
        .filter(bytes -> bytes[0] == Replicator.PROTOCOL)
        .map(MessageCodec::decode);
  }

  /** Frames that are taken off the wire, to arrive much later or never. */
  final class Withheld {
    final List<Frame> frames = new ArrayList<>();
    private final Predicate<Frame> which;

    private Withheld(Predicate<Frame> which) {
      this.which = which;
    }

    /** Lets later frames through, and keeps those that it has. */
    void stop() {
      withheld.remove(this);
    }

    void release() {
      stop();
      frames.forEach(world.cluster.network()::deliver);
    }

    private boolean takes(Frame frame) {
      return which.test(frame) && frames.add(frame);
    }
  }
}
