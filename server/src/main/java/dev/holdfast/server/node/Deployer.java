package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.node.ServingJar.Candidate;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in deploys. On a thread of its own, it brings the node to the jar that the {@link
 * Deployment} has for it, and reports how far it has come.
 */
final class Deployer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Deployer.class);

  /**
   * With so many turns a second, a node's own traffic warms a jar as fast as a rehearsal, which
   * would take the cores from that traffic. See {@code journal/a-deploy-in-the-sale.md}.
   */
  private static final int BUSY_TURNS_PER_SECOND = 1_000;

  private static final Duration TURNS_SAMPLE = Duration.ofMillis(250);
  private static final Duration REHEARSAL_MAX = Duration.ofSeconds(3);
  private static final Duration BUSY_PAUSE = Duration.ofMillis(50);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(5);

  /** Only a report notices a node that has died. Between them, nodes make one this often. */
  private static final Duration BETWEEN_REPORTS = Duration.ofMillis(200);

  private static final int TEXT_MAX = 2_000;
  private static final int RISKS_MAX = 20;

  private final NodeConfig config;
  private final Run self;
  private final DeploymentRecord record;
  private final DeployedJars jars;
  private final ServingJar serving;
  private final Schemas schemas;
  private final Supplier<Turns> turns;
  private final IntSupplier format;
  private final Semaphore news = new Semaphore(0);
  private final Thread thread;
  private volatile Deployment heard = Deployment.NONE;
  private volatile @Nullable WarmUpRunner rehearsal;
  private volatile @Nullable JarReport reported;
  private volatile long reportDueNanos = System.nanoTime();
  private CompletableFuture<?> reporting = CompletableFuture.completedFuture(null);
  private @Nullable Candidate candidate;
  private Attempt attempt;

  /** How far the node has come with one deploy. */
  private final class Attempt {
    final long id;
    final Turns before = turns.get();
    int stagesDone;
    String problem = "";
    List<String> risks = List.of();
    @Nullable TurnWatch watch;
    long switchedAtNanos;

    Attempt(long id) {
      this.id = id;
    }
  }

  Deployer(
      NodeConfig config,
      Run self,
      DeploymentRecord record,
      DeployedJars jars,
      ServingJar serving,
      Schemas schemas,
      Supplier<Turns> turns,
      IntSupplier format) {
    this.format = format;
    this.config = config;
    this.self = self;
    this.record = record;
    this.jars = jars;
    this.serving = serving;
    this.schemas = schemas;
    this.turns = turns;
    attempt = new Attempt(0);
    record.follow(this::hear);
    thread = Errands.start("deploy", this::run);
  }

  @Override
  public void close() throws InterruptedException {
    WarmUpRunner playing = rehearsal;
    if (playing != null) {
      playing.cutShort();
    }
    thread.interrupt();
    var _ = thread.join(Duration.ofSeconds(1));
  }

  private Deployment hear(Deployment held) {
    Deployment known = jars.deployment();
    heard = held;
    news.release();
    return known.revision() > held.revision() ? known : held;
  }

  private void run() {
    try {
      while (true) {
        boolean hasMore = step();
        var _ =
            news.tryAcquire((hasMore ? BUSY_PAUSE : IDLE_PAUSE).toNanos(), TimeUnit.NANOSECONDS);
        news.drainPermits();
      }
    } catch (InterruptedException _) {
      discardCandidate();
    }
  }

  /** Returns whether there is more to do soon. */
  private boolean step() throws InterruptedException {
    try {
      jars.learn(heard);
    } catch (IOException e) {
      log.warn("Failed to note the cluster's deployment", e);
    }
    Deployment order = jars.deployment();
    Trial trial = order.trial();
    Settled settled = order.settled();
    long id = trial != null ? trial.id() : settled != null ? settled.id() : 0;
    if (id != attempt.id) {
      attempt = new Attempt(id);
    }
    if (trial != null && attempt.problem.isEmpty()) {
      try {
        keepUpWith(trial);
      } catch (IOException failure) {
        fail(trial.jar(), failure);
      }
    }
    if (trial == null || !attempt.problem.isEmpty()) {
      goHome(trial == null);
    }
    return !report(trial != null) || trial != null;
  }

  private void keepUpWith(Trial trial) throws IOException, InterruptedException {
    int due = trial.stagesDueOf(self);
    boolean needsIt = !serving.jar().isSameAs(trial.jar());
    if (attempt.stagesDone == Stage.CHECK.ordinal() && due > attempt.stagesDone) {
      if (needsIt) {
        attempt.risks = prepare(trial.jar()).risks();
      }
      jars.keep(candidate == null ? serving.files() : candidate.files());
      attempt.stagesDone++;
      var _ = report(true);
    }
    if (attempt.stagesDone == Stage.WARM.ordinal() && due > attempt.stagesDone) {
      if (needsIt) {
        Candidate next = prepare(trial.jar());
        if (!isBusy()) {
          rehearse(next);
        }
      }
      attempt.stagesDone++;
    } else if (due > Stage.FIRST.ordinal()) {
      if (attempt.watch == null) {
        attempt.watch = new TurnWatch(attempt.before, turns.get(), config.limits().deadlineNanos());
        switchTo(trial.jar());
        attempt.switchedAtNanos = System.nanoTime();
      }
      Turns now = turns.get();
      String complaint = attempt.watch.complaint(now).orElse("");
      if (!trial.isRollback() && !complaint.isEmpty()) {
        throw new IOException(complaint);
      }
      if (trial.isRollback()
          || attempt.watch.isOver(now, System.nanoTime() - attempt.switchedAtNanos)) {
        attempt.stagesDone = due;
      }
    }
  }

  /** It does not rehearse, since the jar that it leaves may be failing. */
  private void goHome(boolean isAtRest) throws InterruptedException {
    Jar home = jars.home();
    try {
      switchTo(home);
      discardCandidate();
      if (isAtRest) {
        attempt.problem = "";
        jars.tidy(serving.files());
      }
    } catch (IOException failure) {
      if (isAtRest) {
        fail(home, failure);
      }
    }
  }

  private void fail(Jar jar, IOException failure) {
    String why = String.valueOf(failure.getMessage());
    String shortened = why.substring(0, Math.min(why.length(), TEXT_MAX));
    if (!shortened.equals(attempt.problem)) {
      log.error("This node does not run {}: {}", jar.label(), why);
    }
    attempt.problem = shortened;
  }

  private void switchTo(Jar jar) throws IOException, InterruptedException {
    if (!serving.jar().isSameAs(jar)) {
      Candidate next = prepare(jar);
      candidate = null;
      serving.switchTo(next, schemas);
    }
  }

  private Candidate prepare(Jar jar) throws IOException, InterruptedException {
    if (candidate == null || !candidate.files().jar().isSameAs(jar)) {
      discardCandidate();
      candidate = serving.check(jars.obtain(jar), schemas);
    }
    return candidate;
  }

  private void discardCandidate() {
    if (candidate != null) {
      serving.discard(candidate);
      candidate = null;
    }
  }

  private boolean isBusy() throws InterruptedException {
    long before = turns.get().all();
    Thread.sleep(TURNS_SAMPLE);
    return (turns.get().all() - before) * 1_000 >= BUSY_TURNS_PER_SECOND * TURNS_SAMPLE.toMillis();
  }

  private void rehearse(Candidate next) throws InterruptedException {
    Duration usual = config.rehearsal();
    var runner =
        new WarmUpRunner(
            config.withRehearsal(usual.compareTo(REHEARSAL_MAX) < 0 ? usual : REHEARSAL_MAX));
    rehearsal = runner;
    try {
      runner.rehearse(next.classes().appDefinition(), format.getAsInt(), /* clusterServes= */ true);
    } finally {
      rehearsal = null;
    }
  }

  /** It does not wait, so a node goes back by itself while the coordinator is away. */
  private boolean report(boolean repeats) {
    InetSocketAddress peer = config.advertisedPeer();
    var now =
        new JarReport(
            self,
            peer.getHostString(),
            peer.getPort(),
            jars.lent(),
            serving.jar(),
            jars.prefersOwn(),
            attempt.id,
            attempt.stagesDone,
            attempt.problem,
            attempt.risks.stream().limit(RISKS_MAX).toList());
    boolean isKnown = now.equals(reported);
    if (reporting.isDone() && (!isKnown || (repeats && System.nanoTime() - reportDueNanos > 0))) {
      reported = null;
      reporting =
          record
              .report(now)
              .thenAccept(survey -> {
                reportDueNanos =
                    System.nanoTime() + survey.nodes().size() * BETWEEN_REPORTS.toNanos();
                reported = now;
              });
    }
    return isKnown;
  }
}
