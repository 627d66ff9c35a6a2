package dev.holdfast.coordinator;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's copy of the cluster's {@link Deployment}, and of each node's {@link JarReport}.
 * What returns a future fails if the ensemble is away.
 */
public final class DeploymentRecord {
  private final EnsembleConnection connection;
  private final ZooKeeperLayout layout;

  /**
   * How a deployment stands.
   *
   * @param nodes the reports of the running nodes
   * @param starting the running nodes that have yet to make one
   */
  public record Survey(Deployment deployment, List<JarReport> nodes, List<String> starting) {
    Optional<JarReport> reportOf(String node) {
      return nodes.stream().filter(it -> it.self().node().equals(node)).findFirst();
    }

    /** Returns the nodes that do not run what the record has for them, unless a deploy is on. */
    public List<JarReport> astray() {
      Deployment.Settled settled = deployment.settled();
      return nodes.stream()
          .filter(_ -> deployment.trial() == null)
          .filter(it ->
              (it.deploy() == deployment.settledId() && !it.problem().isEmpty())
                  || (settled != null && !it.prefersOwn() && !it.runs().isSameAs(settled.jar())))
          .toList();
    }

    /** Returns what an operator should know of it, in sentences. */
    public List<String> remarks() {
      var remarks = new ArrayList<String>();
      Deployment.Trial trial = deployment.trial();
      if (trial != null) {
        remarks.add(trial.jar().label() + " is being deployed.");
      }
      Deployment.Stop stop = deployment.stop();
      if (stop != null && !stop.isRollback()) {
        remarks.add("The deploy of %s stopped: %s".formatted(stop.jar().label(), stop.why()));
      }
      remarks.addAll(remarksOnNodes());
      return remarks;
    }

    /** Returns a sentence on each node that is {@link #astray}. */
    public List<String> remarksOnNodes() {
      return astray().stream()
          .map(it ->
              "%s still runs %s%s"
                  .formatted(
                      it.self().node(),
                      it.runs().label(),
                      it.problem().isEmpty() ? "." : ": " + it.problem()))
          .toList();
    }
  }

  DeploymentRecord(EnsembleConnection connection, ZooKeeperLayout layout) {
    this.connection = connection;
    this.layout = layout;
  }

  /** It waits for as long as the ensemble is away. */
  public Survey awaitSurvey() throws InterruptedException {
    return connection.retry(this::freshSurvey);
  }

  public CompletableFuture<Survey> survey() {
    return connection.ask(this::freshSurvey);
  }

  /** Returns the last report of any run of a node. It waits as {@link #awaitSurvey} does. */
  public Optional<JarReport> awaitLastReport(String node) throws InterruptedException {
    return connection.retry(znodes -> {
      znodes.barrier(layout);
      return znodes.find(layout.jarReport(node), JarReport::read);
    });
  }

  /** Applies an order, perhaps several times. It fails with whatever that throws. */
  public CompletableFuture<Survey> change(
      BiFunction<Deployment, List<JarReport>, Deployment> order) {
    return connection
        .<CompletableFuture<Survey>>ask(znodes -> {
          znodes.barrier(layout);
          try {
            return CompletableFuture.completedFuture(change(znodes, order));
          } catch (RuntimeException refusal) {
            return CompletableFuture.failedFuture(refusal);
          }
        })
        .thenCompose(it -> it);
  }

  /** Saves {@link Deployment#restarted}. The cluster must have a format that keeps restarts. */
  public CompletableFuture<?> noteRestart(String node, @Nullable Jar jar, long afterId) {
    return connection.ask(znodes -> {
      znodes.barrier(layout);
      List<String> members =
          new Registry(layout)
              .readAll(znodes).stream()
                  .filter(it -> it.member().state() != Member.State.BARRED)
                  .map(it -> it.node().name())
                  .toList();
      return change(znodes, (now, _) -> now.restarted(node, jar, afterId, members));
    });
  }

  /** Stores a node's report, and moves a deploy on if it can. */
  public CompletableFuture<Survey> report(JarReport own) {
    return connection.ask(znodes -> {
      znodes.put(layout.jarReport(own.self().node()), own::write);
      Deployment now = read(znodes);
      return now.trial() == null
          ? new Survey(now, List.of(), List.of())
          : change(znodes, Deployment::advance);
    });
  }

  /**
   * Gives the deployment to {@code follower} now and after each change, on a background thread. It
   * returns the latest that it knows, which is put back if the coordinator has lost it.
   */
  public void follow(UnaryOperator<Deployment> follower) {
    connection.keep((znodes, watch) -> {
      while (true) {
        znodes.exists(layout.deployment(), watch);
        Deployment held = read(znodes);
        Deployment known = follower.apply(held);
        if (known.revision() > held.revision() && znodes.exists(layout.shards(), null)) {
          var _ = change(znodes, (now, _) -> known.revision() > now.revision() ? known : now);
        }
        watch.await();
      }
    });
  }

  /** A cluster on which nothing was ever deployed is spared the reports. */
  Survey survey(Znodes znodes) throws KeeperException, InterruptedException {
    Deployment deployment = read(znodes);
    return deployment.revision() == 0
        ? new Survey(deployment, List.of(), List.of())
        : withReports(znodes, deployment);
  }

  private Survey freshSurvey(Znodes znodes) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    return survey(znodes);
  }

  private Survey change(Znodes znodes, BiFunction<Deployment, List<JarReport>, Deployment> order)
      throws KeeperException, InterruptedException {
    while (true) {
      Stat found = znodes.zooKeeper().exists(layout.deployment(), false);
      Survey now = withReports(znodes, read(znodes));
      Deployment next = order.apply(now.deployment, now.nodes);
      Op write =
          found == null
              ? Znodes.create(layout.deployment(), next::writeWhole)
              : Znodes.replace(layout.deployment(), found.getVersion(), next::writeWhole);
      if (next.equals(now.deployment) || znodes.commit(List.of(write))) {
        return new Survey(next, now.nodes, now.starting);
      }
    }
  }

  private Deployment read(Znodes znodes) throws KeeperException, InterruptedException {
    return znodes.find(layout.deployment(), Deployment::readWhole).orElse(Deployment.NONE);
  }

  private Survey withReports(Znodes znodes, Deployment deployment)
      throws KeeperException, InterruptedException {
    List<String> names = znodes.children(layout.sessions(), null).stream().sorted().toList();
    List<String> sessions = names.stream().map(it -> layout.session(new NodeId(it))).toList();
    List<Run> runs =
        znodes.findAll(sessions, Session::read).stream()
            .map(it -> new Run(it.self().node().name(), it.self().run()))
            .toList();
    var reports = new ArrayList<JarReport>();
    for (List<String> batch :
        names.stream()
            .map(layout::jarReport)
            .gather(Gatherers.windowFixed(JarReport.PER_BATCH_MAX))
            .toList()) {
      reports.addAll(znodes.findAll(batch, JarReport::read));
    }
    reports.removeIf(it -> !runs.contains(it.self()));
    List<Run> reported = reports.stream().map(JarReport::self).toList();
    return new Survey(
        deployment,
        reports,
        runs.stream().filter(it -> !reported.contains(it)).map(Run::node).toList());
  }
}
