package dev.holdfast.coordinator;

import dev.holdfast.coordinator.RebuildMailbox.Request;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.rebuild.Rebuild;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/**
 * Carries out a {@link Rebuild} on an empty coordinator.
 *
 * <p>It asks the nodes twice. The first time they promise nothing, so a rebuild that is refused
 * leaves them free to join the old coordinator, should that turn up. The settings are written last,
 * and nothing counts without them, so it may be cut short anywhere and be run again.
 */
public final class Rebuilding {
  private static final Duration POLL = Duration.ofMillis(100);

  private final EnsembleConnection connection;
  private final Set<NodeId> declaredLost;
  private final Set<NodeId> found;
  private final Duration timeout;

  /**
   * What was rebuilt.
   *
   * @param withoutData the nodes that reported a disk with no shard on it
   * @param shut the shards of which a voter's disk did not report
   */
  public record Outcome(
      ClusterSettings settings,
      List<Member> members,
      List<NodeId> withoutData,
      List<Integer> shut) {}

  /** Enough answers to one request. */
  private record Answers(
      Request request, ClusterSettings old, Rebuild plan, Map<NodeId, NodeReport> reports) {}

  private Rebuilding(
      EnsembleConnection connection,
      Set<NodeId> declaredLost,
      Set<NodeId> found,
      Duration timeout) {
    this.found = found;
    this.connection = connection;
    this.declaredLost = declaredLost;
    this.timeout = timeout;
  }

  /**
   * @param everyNode all the nodes that there are, or empty if only the disks can say
   * @param found the nodes that the operator says are back with their latest disks
   * @param timeout how long to wait for the nodes' reports, each time that they are asked
   * @throws IOException if it is refused. The message says why, in words for an operator.
   */
  public static Outcome run(
      String servers,
      Security security,
      Set<NodeId> everyNode,
      Set<NodeId> declaredLost,
      Set<NodeId> found,
      Duration timeout)
      throws IOException, InterruptedException {
    Founding.makeChroot(servers, security);
    try (var connection = new EnsembleConnection(servers, security)) {
      return new Rebuilding(connection, declaredLost, found, timeout).run(everyNode);
    } catch (MalformedException e) {
      throw new IOException("nothing was rebuilt: " + e.getMessage(), e);
    }
  }

  private Outcome run(Set<NodeId> everyNode) throws IOException, InterruptedException {
    Answers answers = gather(Request.of(Generation.FIRST), everyNode);
    while (!answers.plan().isPromised(answers.request().asked())) {
      Generation next = answers.plan().nextGeneration(RebuildMailbox.randomId());
      answers = gather(Request.of(next), answers.reports().keySet());
    }
    return commit(answers);
  }

  /**
   * R3. A stale disk's roster may be complete without the nodes that hold the data now. So if any
   * shard lacks most of its disks, and nobody knows whom to expect, this waits for as long as it
   * may.
   */
  private Answers gather(Request request, Set<NodeId> expected)
      throws IOException, InterruptedException {
    if (!connection.retry(znodes -> new RebuildMailbox(znodes).ask(request))) {
      throw alreadyFounded();
    }
    var reports = new TreeMap<NodeId, NodeReport>();
    long start = System.nanoTime();
    while (true) {
      if (!connection.retry(znodes -> collect(znodes, request, reports))) {
        throw overtaken();
      }
      boolean isLate = System.nanoTime() - start > timeout.toNanos();
      String obstacle =
          reports.isEmpty()
              ? "no node has reported"
              : "none of the disks of %s holds a cluster".formatted(reports.keySet());
      Optional<ClusterSettings> old = settingsOn(reports.values());
      if (old.isPresent()) {
        var disks = reports.values().stream().map(NodeReport::disk).toList();
        var plan =
            new Rebuild(old.get().shards(), old.get().replicas(), disks, declaredLost, found);
        List<NodeId> awaited =
            expected.stream().filter(node -> !reports.containsKey(node)).sorted().toList();
        boolean hasHeardAll =
            expected.isEmpty() ? isLate || plan.hasEveryMajority() : awaited.isEmpty();
        if (plan.obstacle().isEmpty() && hasHeardAll) {
          return new Answers(request, old.get(), plan, reports);
        }
        obstacle = plan.obstacle().orElse("there is no report from " + awaited);
      }
      if (isLate) {
        throw new IOException(
            "nothing was rebuilt: "
                + obstacle
                + ". Each node must be started, or restarted, against this coordinator. Name any"
                + " that can never run again with --lost");
      }
      Thread.sleep(POLL);
    }
  }

  /** Returns false if another rebuild has taken over. */
  private static boolean collect(Znodes znodes, Request request, Map<NodeId, NodeReport> reports)
      throws KeeperException, InterruptedException {
    var mailbox = new RebuildMailbox(znodes);
    if (mailbox.whileLatest(request).isEmpty()) {
      return false;
    }
    mailbox.collect(request, reports);
    return true;
  }

  private static Optional<ClusterSettings> settingsOn(Collection<NodeReport> reports)
      throws IOException {
    Map<String, Set<NodeId>> byCluster =
        reports.stream()
            .filter(report -> report.settings() != null)
            .collect(
                Collectors.groupingBy(
                    report -> Objects.requireNonNull(report.settings()).id(),
                    Collectors.mapping(NodeReport::node, Collectors.toCollection(TreeSet::new))));
    if (byCluster.size() > 1) {
      throw new IOException(
          "nothing was rebuilt: the disks belong to different clusters: " + byCluster);
    }
    return reports.stream().map(NodeReport::settings).filter(Objects::nonNull).findFirst();
  }

  private Outcome commit(Answers answers) throws IOException, InterruptedException {
    ClusterSettings settings = answers.old().in(answers.request().asked());
    List<ShardMetadata> records = answers.plan().records(settings.generation());
    if (!connection.retry(
        znodes -> write(znodes, new ZooKeeperLayout(settings), answers, records))) {
      throw overtaken();
    }
    List<NodeId> withoutData =
        answers.reports().values().stream()
            .filter(report -> report.disk().remembered().records().isEmpty())
            .map(NodeReport::node)
            .toList();
    return new Outcome(
        settings, answers.plan().members(), withoutData, answers.plan().shardsLeftShut());
  }

  /** Returns whether the coordinator now holds this generation. It is safe to repeat. */
  private static boolean write(
      Znodes znodes, ZooKeeperLayout layout, Answers answers, List<ShardMetadata> records)
      throws KeeperException, InterruptedException {
    ClusterSettings settings = layout.settings();
    znodes.commit(layout.skeleton().stream().map(Znodes::createEmpty).toList());
    for (Member member : answers.plan().members()) {
      NodeReport report = answers.reports().get(member.node());
      new Registry(layout)
          .carryOver(znodes, member, report == null ? Addresses.UNKNOWN : report.addresses());
    }
    new ShardRecords(layout).create(znodes, records);
    // A node with an empty disk may join first, and must not admit a jar that the others refuse.
    SchemaHistory schemas =
        answers.reports().values().stream()
            .map(NodeReport::schemas)
            .reduce(SchemaHistory.EMPTY, SchemaHistory::merge);
    SchemaRecord.carryOver(znodes, layout, schemas);
    // Nor may it run a jar that has been replaced.
    Deployment deployment =
        answers.reports().values().stream()
            .map(NodeReport::deployment)
            .max(Comparator.comparingLong(Deployment::revision))
            .orElse(Deployment.NONE);
    znodes.commit(List.of(Znodes.create(layout.deployment(), deployment::writeWhole)));
    // Or a shard whose every copy is lost would be taken for one that still awaits its backup.
    List<Long> restored =
        answers.reports().values().stream()
            .map(NodeReport::restored)
            .filter(epochs -> !epochs.isEmpty())
            .findAny()
            .orElse(List.of());
    RestoredShards.carryOver(znodes, layout, restored);
    var mailbox = new RebuildMailbox(znodes);
    Optional<Op> unlessOvertaken = mailbox.whileLatest(answers.request());
    if (unlessOvertaken.isEmpty()) {
      return false;
    }
    znodes.commit(
        List.of(unlessOvertaken.get(), Znodes.create(ZooKeeperLayout.SETTINGS, settings::write)));
    if (!znodes
        .find(ZooKeeperLayout.SETTINGS, ClusterSettings::read)
        .equals(Optional.of(settings))) {
      return false;
    }
    mailbox.clear();
    return true;
  }

  private IOException alreadyFounded() throws InterruptedException {
    var held =
        connection.retry(znodes -> znodes.read(ZooKeeperLayout.SETTINGS, ClusterSettings::read));
    return new IOException(
        "nothing was rebuilt: the coordinator already holds cluster %s, in generation %d. A rebuild needs an empty one"
            .formatted(held.id(), held.generation().number()));
  }

  private static IOException overtaken() {
    return new IOException("another rebuild, or holdfast init, has overtaken this one");
  }
}
