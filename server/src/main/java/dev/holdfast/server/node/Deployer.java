package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.release.Build;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.node.ServingJar.Candidate;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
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

  private static final Duration BUSY_PAUSE = Duration.ofMillis(50);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(5);

  /** Only a report notices a node that has died. Between them, nodes make one this often. */
  private static final Duration BETWEEN_REPORTS = Duration.ofMillis(200);

  /** How long it asks for a jar in vain, while the jar reaches no further node either. */
  private static final Duration LACK_MAX = Duration.ofSeconds(10);

  private static final Duration LACK_PAUSE = Duration.ofSeconds(1);
  private static final int REPORT_SECONDS_MAX = 30;

  private final NodeConfig config;
  private final Run self;
  private final DeploymentRecord record;
  private final DeployedJars jars;
  private final ServingJar serving;
  private final Schemas schemas;
  private final RecentTurns turns;
  private final DeployRehearsal rehearsal;
  private final Stranger stranger;
  private final IntSupplier format;
  private final Semaphore news = new Semaphore(0);

  /** By digest: that of the serving jar, and during a trial that of the one to go back to. */
  private final Map<String, Probation> probations = new HashMap<>();

  private final Thread thread;
  private volatile boolean isClosed;
  private volatile Deployment heard = Deployment.NONE;
  private volatile @Nullable JarReport reported;
  private volatile long reportDueNanos = System.nanoTime();
  private CompletableFuture<?> reporting = CompletableFuture.completedFuture(null);
  private @Nullable Candidate candidate;
  private Attempt attempt;

  /** How far the node has come with one deploy. */
  private final class Attempt {
    final long id;
    final Turns before = turns.sample();
    int stagesDone;
    String problem = "";
    List<String> risks = List.of();
    boolean isWarm;
    boolean hasRehearsed;
    int lenders = -1;
    long spreadAtNanos;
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
      Supplier<Turns> counts,
      IntSupplier format)
      throws InterruptedException {
    this.format = format;
    this.config = config;
    this.self = self;
    this.record = record;
    this.jars = jars;
    this.serving = serving;
    this.schemas = schemas;
    turns = new RecentTurns(counts);
    rehearsal = new DeployRehearsal(config, () -> counts.get().turns().all());
    stranger = new Stranger(serving.appDefinition());
    attempt = new Attempt(0);
    record.awaitLastReport(self.node()).ifPresent(this::resumeProbation);
    record.follow(this::hear);
    thread = Errands.start("deploy", this::run);
  }

  /** Call it once the rehearsal of the node's start has ended. */
  void allowRehearsals() {
    rehearsal.allow();
  }

  @Override
  public void close() throws InterruptedException {
    isClosed = true;
    rehearsal.cutShort();
    thread.interrupt();
    var _ = thread.join(Duration.ofSeconds(1));
  }

  private Deployment hear(Deployment held) {
    Deployment known = jars.deployment();
    heard = held;
    if (held.trial() == null && held.revision() > known.revision()) {
      rehearsal.cutShort();
    }
    news.release();
    return known.revision() > held.revision() ? known : held;
  }

  /** Nothing but {@link #close} ends it, or every later deploy would wait for this node. */
  private void run() {
    while (!isClosed) {
      try {
        var _ = news.tryAcquire(pauseAfterStep().toNanos(), TimeUnit.NANOSECONDS);
        news.drainPermits();
      } catch (InterruptedException _) {
        // An application's code may have done that.
      }
    }
    discardCandidate();
  }

  private Duration pauseAfterStep() throws InterruptedException {
    try {
      if (step()) {
        return BUSY_PAUSE;
      }
      return probation().isJudging() ? Probation.PAUSE : IDLE_PAUSE;
    } catch (RuntimeException | Error failure) {
      log.error("Failed to follow the cluster's deployment, and will try again", failure);
      return IDLE_PAUSE;
    }
  }

  /** Returns whether there is more to do soon. */
  private boolean step() throws InterruptedException {
    try {
      jars.learn(heard);
      var _ = jars.saveOrder(format.getAsInt());
    } catch (IOException | RuntimeException e) {
      log.warn("Failed to note the cluster's deployment", e);
    }
    var _ = turns.sample();
    Trial trial = jars.deployment().trial();
    long id = trial != null ? trial.id() : jars.deployment().settledId();
    if (id != attempt.id) {
      if (trial != null && !trial.isRollback() && !serving.jar().isSameAs(trial.jar())) {
        goHome(false); // It may have missed the end of the last deploy.
      }
      attempt = new Attempt(id);
    }
    if (trial != null && attempt.problem.isEmpty()) {
      try {
        keepUpWith(trial);
      } catch (JarShelf.Lacking lack) {
        awaitLender(trial, lack);
      } catch (IOException | RuntimeException | Error failure) {
        fail(trial.jar(), failure);
      }
    }
    if (trial == null || !attempt.problem.isEmpty()) {
      goHome(trial == null);
    }
    reviewProbation(trial == null);
    return !report(trial != null) || trial != null;
  }

  /** It does one long thing at a time, since the deploy may end meanwhile. */
  private void keepUpWith(Trial trial) throws IOException, InterruptedException {
    int due = trial.stagesDueOf(self);
    boolean needsIt = !serving.jar().isSameAs(trial.jar());
    boolean isFirst = trial.isRollback() || trial.first().contains(self);
    if (serving.jar().isSameAs(trial.replaces())) {
      jars.shelf().put(serving.files()); // First, since its --app may have been overwritten.
    }
    if (attempt.stagesDone == Stage.CHECK.ordinal() && due > attempt.stagesDone) {
      if (needsIt && isFirst) {
        Candidate next = prepare(trial.jar(), !trial.isRollback());
        attempt.risks = next.risks();
        jars.shelf().put(next.files());
      } else if (needsIt) {
        jars.fetch(trial.jar());
      }
      if (!needsIt) {
        jars.shelf().put(serving.files());
      }
      attempt.stagesDone++;
    } else if (attempt.stagesDone == Stage.WARM.ordinal() && due > attempt.stagesDone) {
      if (needsIt && isFirst) {
        warm(trial, true);
      }
      attempt.stagesDone++;
    } else if (due > Stage.FIRST.ordinal() && needsIt && !attempt.isWarm) {
      warm(trial, haveRehearsed(trial));
    } else if (due > Stage.FIRST.ordinal()) {
      watch(trial, due);
    }
  }

  private void warm(Trial trial, boolean mayRehearse) throws IOException, InterruptedException {
    Candidate next = prepare(trial.jar(), true);
    attempt.hasRehearsed =
        mayRehearse && rehearsal.play(next.classes().appDefinition(), format.getAsInt());
    attempt.isWarm = true;
  }

  /** Busy first nodes do without, and the rehearsal's code has then been tried nowhere. */
  private boolean haveRehearsed(Trial trial) throws InterruptedException {
    return record.awaitSurvey().nodes().stream()
        .anyMatch(it ->
            trial.first().contains(it.self()) && it.deploy() == trial.id() && it.hasRehearsed());
  }

  private void watch(Trial trial, int due) throws IOException, InterruptedException {
    if (attempt.watch == null) {
      if (!trial.equals(heard.trial())) {
        return;
      }
      stranger.tryPresentJar(probation().isJudging());
      Turns atSwitch = turns.sample();
      attempt.watch =
          new TurnWatch(turns.oldest(), attempt.before, atSwitch, config.limits().deadlineNanos());
      switchTo(trial.jar());
      attempt.switchedAtNanos = System.nanoTime();
    }
    Turns now = turns.sample();
    String complaint = attempt.watch.complaint(now).orElse("");
    if (!complaint.isEmpty()) {
      throw new IOException(complaint);
    }
    long nanos = System.nanoTime() - attempt.switchedAtNanos;
    if (attempt.watch.isOver(now, nanos)
        && !(trial.stage() == Stage.FIRST && attempt.watch.awaitsTurns(now, nanos))) {
      if (attempt.stagesDone < due && trial.stage() == Stage.ALL) {
        if (jars.deployment().fallback() == null) {
          probation().judgeBy(attempt.watch);
        } else {
          judgeAfresh(); // The failures of an unproved jar excuse none.
        }
        if (format.getAsInt() < Build.FORMAT_WITH_PROOFS) {
          probation().pass(); // An earlier release may serve any number of turns in silence.
        }
      }
      attempt.stagesDone = due;
    }
  }

  private Probation probation() {
    return probations.computeIfAbsent(
        serving.jar().digest(),
        _ -> new Probation(self, record, turns.sample(), stranger::isNowFailed));
  }

  /** A restart neither ends the watch on a jar nor takes its proof away. */
  private void resumeProbation(JarReport last) {
    if (last.deploy() != jars.deployment().settledId() || !last.runs().isSameAs(serving.jar())) {
      return;
    }
    if (last.stagesDone() == JarReport.PROVED) {
      probation().pass();
    } else if (last.stagesDone() == JarReport.JUDGING) {
      judgeAfresh();
    }
  }

  private void judgeAfresh() {
    Turns now = turns.sample();
    probation().judgeBy(new TurnWatch(now, now, now, config.limits().deadlineNanos()));
  }

  private void reviewProbation(boolean isAtRest) {
    Deployment deployment = jars.deployment();
    boolean isSettled = isAtRest && deployment.isSettledOn(serving.jar());
    if (isAtRest) {
      probations.keySet().retainAll(Set.of(serving.jar().digest()));
    }
    if (isSettled && deployment.isBackOnUnproved() && !probation().hasBegun()) {
      judgeAfresh();
    }
    probation()
        .review(
            turns.sample(),
            isSettled ? OptionalLong.of(deployment.settledId()) : OptionalLong.empty());
  }

  private int stagesDone() {
    boolean runsItsJar =
        jars.deployment().trial() == null
            ? jars.deployment().isSettledOn(serving.jar())
            : attempt.stagesDone == Stage.values().length && attempt.problem.isEmpty();
    if (runsItsJar && probation().isJudging()) {
      return JarReport.JUDGING;
    }
    return runsItsJar && probation().hasProved() ? JarReport.PROVED : attempt.stagesDone;
  }

  /** A large jar takes long to check at the node that was sent it, and to spread from there. */
  private void awaitLender(Trial trial, JarShelf.Lacking lack) throws InterruptedException {
    List<JarReport> nodes = record.awaitSurvey().nodes();
    Run told = trial.first().getFirst();
    int lenders = jars.shelf().lendersOf(trial.jar(), nodes).size();
    boolean isComing = trial.stage() == Stage.CHECK && !trial.isRollback() && !told.equals(self);
    if (lenders > attempt.lenders || (isComing && lenders == 0)) {
      attempt.lenders = lenders;
      attempt.spreadAtNanos = System.nanoTime();
    }
    if (System.nanoTime() - attempt.spreadAtNanos > LACK_MAX.toNanos()) {
      fail(trial.jar(), lack);
    } else {
      Thread.sleep(LACK_PAUSE);
    }
  }

  /** It does not rehearse, since the jar that it leaves may be failing. */
  private void goHome(boolean isAtRest) throws InterruptedException {
    Jar home = jars.home();
    try {
      switchTo(home);
      serving.forgetWayBack();
      discardCandidate();
      if (isAtRest) {
        attempt.problem = "";
        jars.tidy(serving.files(), probation().hasProved());
      }
    } catch (IOException | RuntimeException | Error failure) {
      if (isAtRest) {
        fail(home, failure);
      }
    }
  }

  private void fail(Jar jar, Throwable failure) {
    boolean explains = failure instanceof IOException && failure.getMessage() != null;
    String why = explains ? String.valueOf(failure.getMessage()) : failure.toString();
    if (!why.equals(attempt.problem)) {
      log.error("This node does not run {}: {}", jar.label(), why, explains ? null : failure);
    }
    attempt.problem = why;
  }

  private void switchTo(Jar jar) throws IOException, InterruptedException {
    if (serving.jar().isSameAs(jar)) {
      return;
    }
    if (!serving.goBackTo(jar)) {
      Candidate next = prepare(jar, false);
      candidate = null;
      serving.switchTo(next, schemas);
    }
    turns.forget();
    probation().countFrom(turns.sample());
  }

  private Candidate prepare(Jar jar, boolean isOnTrial) throws IOException, InterruptedException {
    if (candidate == null || !candidate.files().jar().isSameAs(jar)) {
      discardCandidate();
      candidate = serving.check(jars.obtain(jar), schemas, isOnTrial);
    }
    return candidate;
  }

  private void discardCandidate() {
    Candidate unused = candidate;
    candidate = null;
    if (unused != null) {
      serving.discard(unused);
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
            jars.shelf().digests(),
            serving.jar(),
            jars.prefersOwn(),
            attempt.id,
            stagesDone(),
            attempt.problem,
            attempt.risks,
            attempt.hasRehearsed && format.getAsInt() >= Build.FORMAT_WITH_RESTARTS);
    boolean isKnown = now.equals(reported);
    if (reporting.isDone() && (!isKnown || (repeats && System.nanoTime() - reportDueNanos > 0))) {
      reported = null;
      reporting =
          record
              .report(now)
              .orTimeout(REPORT_SECONDS_MAX, TimeUnit.SECONDS)
              .thenAccept(survey -> {
                reportDueNanos =
                    System.nanoTime() + survey.nodes().size() * BETWEEN_REPORTS.toNanos();
                reported = now;
              });
    }
    return isKnown;
  }
}
