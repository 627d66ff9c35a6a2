package dev.holdfast.faults.nemesis;

import static dev.holdfast.faults.nemesis.Harm.KILL;
import static dev.holdfast.faults.nemesis.Harm.PARTITION;
import static dev.holdfast.faults.nemesis.Harm.PAUSE;
import static dev.holdfast.faults.nemesis.Harm.STALLED_DISK;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.load.Load.Target;
import dev.holdfast.faults.load.Rush;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The episodes that are played against a {@link Rush}. */
final class RushPlot {
  /** Shorter than any repair grace that the check is run with, so the receiver stays put. */
  private static final Duration STALL = Duration.ofSeconds(6);

  private final Cluster cluster;
  private final Arsenal arsenal;
  private final Ward ward;
  private final Dealer dealer;
  private final Rush rush;

  RushPlot(Cluster cluster, Arsenal arsenal, Ward ward, Dealer dealer, Rush rush) {
    this.cluster = cluster;
    this.arsenal = arsenal;
    this.ward = ward;
    this.dealer = dealer;
    this.rush = rush;
  }

  void overdue() {
    rush.begin(rush.accounts().getFirst());
    Time.sleep(Rush.HOLD_TIME);
    Placement show = placement(rush.show());
    arsenal.begin("overdue: %s has owner %s".formatted(rush.show().name(), show.owner()));
    List<Node> majority = majority(show);
    List<Node> others = cluster.nodes().stream().filter(it -> it != show.owner()).toList();
    // The followers come back first, so that the holds meet another owner.
    try (var _ = arsenal.inflict(dealer.oneOf(KILL, PAUSE, PARTITION), show.owner())) {
      try (var _ = arsenal.inflict(PAUSE, majority.subList(1, majority.size()))) {
        Time.sleep(Rush.HOLD_TIME);
      }
      ward.awaitService(rush.show(), others);
      Time.sleep(Rush.HOLD_TIME);
    }
  }

  void stalledReceiver() {
    List<Node> spared = majority(placement(rush.show()));
    Target account =
        rush.accounts().stream()
            .max(Comparator.comparingInt(it -> replicasBut(spared, it).size()))
            .orElseThrow();
    List<Node> victims = replicasBut(spared, account);
    arsenal.begin("stalled receiver: %s sends to %s".formatted(rush.show().name(), account.name()));
    rush.begin(account);
    Time.sleep(Duration.ofSeconds(1));
    try (var _ = arsenal.inflict(dealer.oneOf(PAUSE, PARTITION, STALLED_DISK), victims)) {
      Time.sleep(STALL);
    }
    // The sale goes on meanwhile. The audit at the end could not tell, since all senders rest.
    var healedAt = new AtomicLong(Long.MAX_VALUE);
    ward.await(() -> {
      rush.version().ifPresent(version -> healedAt.accumulateAndGet(version, Math::min));
      return rush.hasTicketAfter(account, healedAt.get())
          ? Optional.empty()
          : Optional.of(account.name() + " lacks the tickets that were sent while it stood still");
    });
  }

  private List<Node> replicasBut(List<Node> spared, Target target) {
    return placement(target).replicas().stream().filter(it -> !spared.contains(it)).toList();
  }

  private Placement placement(Target target) {
    return cluster.placement(target.type(), target.name());
  }

  /** The owner comes first. */
  private static List<Node> majority(Placement placement) {
    return Stream.concat(Stream.of(placement.owner()), placement.followers().stream())
        .limit(placement.replicas().size() / 2 + 1)
        .toList();
  }
}
