package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.server.node.TurnWatch.Turns;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A trial without traffic shows nothing. So a node goes on watching a deployed jar until some node
 * has seen its turns succeed, and has the cluster go back if most of the first ones fail. It lasts
 * as long as the jar, whatever orders come meanwhile. For the {@link Deployer}'s thread.
 */
final class Probation {
  /** Between two looks at its own turns. A cluster's nodes also ask for a survey this often. */
  static final Duration PAUSE = Duration.ofSeconds(1);

  private final Run self;
  private final DeploymentRecord record;
  private final BooleanSupplier failsOnAnybody;
  private @Nullable Boolean isAuthenticatorBroken;
  private boolean hasBegun;
  private Turns from;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private volatile @Nullable TurnWatch watch;
  private volatile long surveyDueNanos = System.nanoTime();
  private volatile boolean hasProved;

  /**
   * Until it has a watch, as on a node that missed the deploy, it can only speak for the jar.
   *
   * @param failsOnAnybody tries whether the authenticator has begun to fail whatever it is sent
   */
  Probation(Run self, DeploymentRecord record, Turns now, BooleanSupplier failsOnAnybody) {
    this.failsOnAnybody = failsOnAnybody;
    this.self = self;
    this.record = record;
    from = now;
  }

  void judgeBy(TurnWatch trial) {
    watch = trial;
    hasBegun = true;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  /** The node has switched to the jar, and the turns so far were another's. */
  void countFrom(Turns now) {
    from = now;
  }

  boolean isJudging() {
    return watch != null && !hasProved;
  }

  /** Whether this node has seen the jar's turns succeed, or has heard that another has. */
  boolean hasProved() {
    return hasProved;
  }

  void pass() {
    hasProved = true;
  }

  /** Call it while the jar serves. {@code settledId} is absent while any deploy is under way. */
  void review(Turns now, OptionalLong settledId) {
    if (TurnWatch.proves(from, now)) {
      pass();
    }
    TurnWatch judge = watch;
    if (hasProved || judge == null || settledId.isEmpty() || !asking.isDone()) {
      return;
    }
    long id = settledId.getAsLong();
    Optional<String> complaint =
        judge
            .lateComplaint(from, now)
            .or(() -> judge.lateSuspicion(from, now).filter(_ -> isAuthenticatorBroken()));
    if (complaint.isPresent()) {
      String why = self.node() + " says: " + complaint.get();
      asking =
          record
              .change((deployment, nodes) -> deployment.failedLate(id, why, nodes))
              .thenAccept(survey -> onComplained(survey, id));
    } else if (System.nanoTime() - surveyDueNanos >= 0) {
      asking = record.survey().thenAccept(survey -> hear(survey, id));
    }
  }

  /** It is tried once, or strangers could have the node make up calls without end. */
  private boolean isAuthenticatorBroken() {
    if (isAuthenticatorBroken == null) {
      isAuthenticatorBroken = failsOnAnybody.getAsBoolean();
    }
    return isAuthenticatorBroken;
  }

  /** It gives up if it was overruled, but not if another order has merely come between. */
  private void onComplained(Survey survey, long id) {
    hear(survey, id);
    if (survey.deployment().trial() == null && survey.deployment().settledId() == id) {
      watch = null;
    }
  }

  /** Each node repeats the proof, so that it outlasts the restart of the one that saw it. */
  private void hear(Survey survey, long id) {
    surveyDueNanos = System.nanoTime() + survey.nodes().size() * PAUSE.toNanos();
    if (survey.nodes().stream().anyMatch(it -> it.hasProved(id))) {
      pass();
    }
  }
}
