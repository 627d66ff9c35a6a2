package dev.holdfast.coordinator;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One run of a node, as far as the coordinator sees it, with all the hints that it has had. */
final class TestNode implements AutoCloseable {
  final ZooKeeperCoordinator coordinator;
  final Registration registration;
  final Map<Integer, ShardMetadata> map = new ConcurrentHashMap<>();
  volatile Roster roster;

  TestNode(String servers, Applicant applicant) throws JoinRefusedException, InterruptedException {
    this(servers, applicant, new AtomicLong());
  }

  /** {@code receipt} stands for the file in which a node keeps it. */
  TestNode(String servers, Applicant applicant, AtomicLong receipt)
      throws JoinRefusedException, InterruptedException {
    coordinator = ZooKeeperCoordinator.connect(servers, Security.OFF, Runnable::run);
    coordinator.keepReceipts(receipt.get(), receipt::set);
    try {
      registration = coordinator.join(applicant, _ -> {});
    } catch (JoinRefusedException e) {
      coordinator.close();
      throw e;
    }
    roster = registration.roster();
    coordinator.follow(
        record -> map.merge(record.shard(), record, (a, b) -> a.version() > b.version() ? a : b),
        latest -> roster = latest);
  }

  static Applicant applicant(
      String name, long lastRun, Set<Integer> shardsHeld, ShardMetadata... remembered) {
    var address = InetSocketAddress.createUnresolved(name + ".example", 7000);
    return new Applicant(
        new NodeId(name),
        "z",
        "m",
        1,
        name.hashCode() * 0x9E3779B97F4A7C15L,
        lastRun,
        0,
        new Addresses(address, address, address),
        shardsHeld,
        List.of(remembered),
        Set.of(),
        List.of());
  }

  static Applicant onAnotherDisk(String name) {
    Applicant usual = applicant(name, 0, Set.of());
    return new Applicant(
        usual.node(),
        "z",
        "m",
        1,
        usual.disk() + 1,
        0,
        0,
        usual.addresses(),
        Set.of(),
        List.of(),
        Set.of(),
        List.of());
  }

  NodeId id() {
    return registration.self().node();
  }

  ShardMetadata firstRecord() {
    return registration.records().getFirst();
  }

  CompletableFuture<ShardMetadata> compareAndSet(ShardMetadata proposed) {
    var outcome = new CompletableFuture<ShardMetadata>();
    coordinator.compareAndSet(proposed, outcome::complete);
    return outcome;
  }

  CompletableFuture<ShardMetadata> claim(ShardMetadata record) {
    return compareAndSet(record.claimedBy(registration.self()));
  }

  @Override
  public void close() {
    coordinator.close();
  }
}
