package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A trial without traffic shows nothing. So a node goes on watching a deployed jar until some node
 * has seen its turns succeed, and has the cluster go back if most of the first ones fail. For the
 * {@link Deployer}'s thread.
 */
final class Probation {
  /** Between two looks at its own turns. A cluster's nodes also ask for a survey this often. */
  static final Duration PAUSE = Duration.ofSeconds(1);

  private final long deployId;
  private final Run self;
  private final TurnWatch watch;
  private final DeploymentRecord record;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private volatile long surveyDueNanos = System.nanoTime();
  private volatile boolean isOver;
  private volatile boolean hasProved;

  Probation(long deployId, Run self, TurnWatch watch, DeploymentRecord record) {
    this.deployId = deployId;
    this.self = self;
    this.watch = watch;
    this.record = record;
  }

  boolean isOver() {
    return isOver;
  }

  /** Whether this node has seen the jar's turns succeed, or has heard that another has. */
  boolean hasProved() {
    return hasProved;
  }

  void review(Turns now, boolean isSettled) {
    if (isOver || !asking.isDone()) {
      return;
    }
    Optional<String> complaint = watch.lateComplaint(now);
    if (watch.hasProved(now)) {
      pass();
    } else if (isSettled && complaint.isPresent()) {
      String why = self.node() + " says: " + complaint.get();
      asking =
          record
              .change((deployment, nodes) -> deployment.failedLate(deployId, why, nodes))
              .thenRun(() -> isOver = true);
    } else if (isSettled && System.nanoTime() - surveyDueNanos >= 0) {
      asking = record.survey().thenAccept(this::hear);
    }
  }

  /** Each node repeats the proof, so that it outlasts the restart of the one that saw it. */
  private void hear(Survey survey) {
    surveyDueNanos = System.nanoTime() + survey.nodes().size() * PAUSE.toNanos();
    if (survey.nodes().stream().anyMatch(it -> it.hasProved(deployId))) {
      pass();
    }
  }

  private void pass() {
    hasProved = true;
    isOver = true;
  }
}
