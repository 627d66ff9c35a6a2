package dev.holdfast.faults.nemesis;

import static dev.holdfast.faults.nemesis.Harm.DELAY;
import static dev.holdfast.faults.nemesis.Harm.EMPTY_DISK;
import static dev.holdfast.faults.nemesis.Harm.KILL;
import static dev.holdfast.faults.nemesis.Harm.MUTE;
import static dev.holdfast.faults.nemesis.Harm.PARTITION;
import static dev.holdfast.faults.nemesis.Harm.PAUSE;
import static dev.holdfast.faults.nemesis.Harm.REBOOT;
import static dev.holdfast.faults.nemesis.Harm.TERMINATE;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.load.Load.Target;
import dev.holdfast.faults.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One {@link Episode}, played against the replicas of one object. */
final class Plot {
  private static final Duration SHUT_TIME = Duration.ofMillis(2500);
  private static final Duration CUE_LIMIT = Duration.ofSeconds(5);
  private static final int RESTARTS_IN_A_ROW = 10;

  private final Scene scene;
  private final Cluster cluster;
  private final Arsenal arsenal;
  private final Ward ward;
  private final Dealer dealer;
  private final RandomGenerator random;
  private final Target target;
  private final Placement placement;
  private final Node owner;
  private final List<Node> followers;

  Plot(Scene scene, Arsenal arsenal, Ward ward, Dealer dealer, Target target) {
    this.scene = scene;
    this.arsenal = arsenal;
    this.ward = ward;
    this.dealer = dealer;
    this.target = target;
    cluster = scene.cluster();
    random = dealer.random();
    placement = cluster.placement(target.type(), target.name());
    owner = placement.owner();
    followers = shuffled(placement.followers());
  }

  void play(Episode episode) {
    arsenal.begin(
        "%s: %s has owner %s and followers %s"
            .formatted(Harm.words(episode), target.name(), owner, followers));
    switch (episode) {
      case ALONE -> alone();
      case OVERLAP -> overlap();
      case MID_TAKEOVER -> midTakeover();
      case MID_SNAPSHOT -> midSnapshot();
      case MID_REPLICA_CHANGE -> midReplicaChange();
      case ZOMBIE -> zombie();
      case SPLIT_BRAIN -> splitBrain();
      case NO_MAJORITY -> noMajority();
      case AMNESIA -> amnesia();
      case BLACKOUT -> blackout();
      case NO_COORDINATOR -> noCoordinator();
      case DAMAGE -> damage();
      case PROVIDER -> provider();
      case RESTARTS -> restarts();
      case DEPLOY -> new DeployPlot(cluster, arsenal, ward, dealer).play();
      case OVERDUE, STALLED_RECEIVER ->
          throw new IllegalArgumentException(episode + " needs a rush");
    }
  }

  private void alone() {
    Member victim = dealer.oneOf(List.of(owner, owner, owner, followers.getFirst(), coordinator()));
    try (var _ = arsenal.inflict(dealer.harmFor(victim, mayDestroy(victim)), victim)) {
      ward.awaitService(target, allBut(victim));
      linger(500, 2000);
    }
  }

  private void overlap() {
    var wounds = new ArrayList<Wound>();
    boolean destroyed = false;
    List<Member> victims =
        shuffled(List.of(owner, followers.getFirst(), followers.getLast(), coordinator()));
    for (Member victim : victims.subList(0, random.nextInt(2, 4))) {
      Harm harm = dealer.harmFor(victim, !destroyed && mayDestroy(victim));
      destroyed |= harm.destroys();
      wounds.add(arsenal.inflict(harm, victim));
      linger(0, 800);
    }
    if (random.nextInt(4) == 0) {
      wounds.add(arsenal.inflict(dealer.outage()));
    }
    for (Wound wound : shuffled(wounds)) {
      linger(100, 900);
      wound.close();
    }
  }

  private void midTakeover() {
    try (var _ = drawOut(followers.getLast());
        var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION, MUTE), owner)) {
      Member victim = random.nextInt(3) == 0 ? coordinator() : awaitCandidate();
      try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION, REBOOT), victim)) {
        linger(300, 1500);
      }
      linger(0, 1000);
    }
  }

  private void midSnapshot() {
    Node pupil = followers.getFirst();
    try (var _ = drawOut(pupil)) {
      arsenal.inflict(EMPTY_DISK, pupil).close();
      Time.await(Workload.RECOVERY_LIMIT, pupil::isReady);
      linger(0, 600);
      Member victim = dealer.oneOf(List.of(pupil, owner));
      try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION, REBOOT), victim)) {
        linger(200, 1500);
      }
    }
  }

  private void midReplicaChange() {
    try (var _ = arsenal.inflict(KILL, followers.getFirst());
        var _ = drawOut(owner)) {
      Time.sleep(dealer.repairGrace());
      linger(0, 2500);
      Member victim = dealer.oneOf(List.of(owner, owner, followers.getLast(), coordinator()));
      try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION), victim)) {
        linger(300, 1500);
      }
      linger(0, 1500);
    }
  }

  private void zombie() {
    Wound pause = arsenal.inflict(PAUSE, owner);
    try (var _ = dealer.has(PARTITION) ? arsenal.inflict(PARTITION, owner) : Wound.NONE) {
      ward.awaitService(target, allBut(owner));
      linger(700, 1200);
      pause.close();
      linger(300, 1200);
    }
  }

  private void splitBrain() {
    Wound pause = arsenal.inflict(PAUSE, owner);
    try (var _ =
        dealer.has(PARTITION) ? arsenal.cutOff(owner, cluster.coordinators()) : Wound.NONE) {
      ward.awaitService(target, allBut(owner));
      List<Node> successor = List.of(awaitCandidate());
      try (var _ = dealer.has(PARTITION) ? arsenal.cutOff(owner, successor) : Wound.NONE) {
        linger(300, 800);
        pause.close();
        linger(700, 1500);
      }
    }
  }

  private void noMajority() {
    List<Node> replicas = shuffled(placement.replicas());
    List<Node> majority = replicas.subList(0, replicas.size() / 2 + 1);
    try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION, REBOOT), majority)) {
      requireSilence(replicas.getLast(), majority + " were down or cut off");
    }
  }

  private void amnesia() {
    int minority = followers.size() / 2;
    List<Node> laggards = followers.subList(0, minority);
    List<Node> forgetful = followers.subList(minority, followers.size());
    boolean old = random.nextInt(3) > 0;
    Wound absence = arsenal.inflict(KILL, laggards);
    if (old) {
      forgetful.forEach(arsenal::backUp);
    }
    ward.awaitService(target, List.of(owner));
    linger(500, 1000);
    try (var _ = arsenal.inflict(KILL, owner)) {
      forgetful.stream()
          .map(node -> old ? arsenal.restore(node) : arsenal.inflict(EMPTY_DISK, node))
          .toList()
          .forEach(Wound::close);
      absence.close();
      Time.await(Workload.RECOVERY_LIMIT, () -> followers.stream().allMatch(Node::isReady));
      requireSilence(laggards.getFirst(), owner + " was down and " + forgetful + " had forgotten");
    }
  }

  private void blackout() {
    List<? extends Member> victims = random.nextBoolean() ? cluster.nodes() : cluster.members();
    try (var _ = arsenal.inflict(dealer.oneOf(KILL, REBOOT), victims)) {
      linger(0, 300);
    }
  }

  private void noCoordinator() {
    try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION), cluster.coordinators())) {
      linger(1000, 8000);
      ward.awaitService(target, cluster.nodes());
    }
  }

  private void damage() {
    Node victim = dealer.oneOf(placement.replicas());
    try (var _ = arsenal.inflict(dealer.damage(), victim)) {
      if (ward.awaitRecovery()) {
        Node present = cluster.placement(target.type(), target.name()).owner();
        try (var _ = present == victim ? Wound.NONE : arsenal.inflict(PAUSE, present)) {
          linger(1500, 2500);
        }
        ward.awaitRecovery();
      }
    }
  }

  private void provider() {
    try (var _ = arsenal.inflict(dealer.outage())) {
      linger(500, 1500);
      try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION), owner)) {
        ward.awaitService(target, allBut(owner));
        linger(500, 1500);
      }
    }
  }

  private void restarts() {
    for (int i = 0; i < RESTARTS_IN_A_ROW; i++) {
      arsenal.inflict(dealer.oneOf(KILL, REBOOT, TERMINATE), placement.replicas()).close();
      if (random.nextInt(3) > 0) {
        ward.awaitService(target, placement.replicas());
      }
      linger(200, 2000);
    }
  }

  /** Records a time of silence, unless a change of replicas has slipped in and spoilt the plot. */
  private void requireSilence(Node informant, String why) {
    // A signal takes a moment to reach every thread.
    Time.sleep(Duration.ofMillis(100));
    long start = Time.now();
    Time.sleep(SHUT_TIME);
    long end = Time.now();
    cluster
        .placement(informant, target.type(), target.name())
        .filter(now -> Set.copyOf(now.replicas()).equals(Set.copyOf(placement.replicas())))
        .ifPresent(_ -> scene.recorder().note(new Shut(start, end, target.name(), why)));
  }

  /** Returns the follower that has claimed the target, the moment that it says so. */
  private Node awaitCandidate() {
    for (long deadline = Time.after(CUE_LIMIT); Time.now() < deadline; linger(1, 5)) {
      for (Node follower : followers) {
        Optional<Placement> seen = cluster.placement(follower, target.type(), target.name());
        if (seen.isPresent() && seen.get().owner() != owner) {
          return seen.get().owner();
        }
      }
    }
    return followers.getFirst();
  }

  /** Slows a node's links, to stretch a step of the protocol into something that can be hit. */
  private Wound drawOut(Node node) {
    return dealer.has(DELAY) ? arsenal.inflict(DELAY, node) : Wound.NONE;
  }

  private boolean mayDestroy(Member victim) {
    return victim instanceof Node || cluster.coordinators().size() >= 3;
  }

  private Member coordinator() {
    return dealer.oneOf(cluster.coordinators());
  }

  private List<Node> allBut(Member victim) {
    return cluster.nodes().stream().filter(node -> node != victim).toList();
  }

  private <T> List<T> shuffled(List<? extends T> items) {
    var copy = new ArrayList<T>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  private void linger(int leastMillis, int mostMillis) {
    Time.sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
  }
}
