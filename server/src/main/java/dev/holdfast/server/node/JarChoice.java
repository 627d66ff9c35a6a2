package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.release.Build;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one node reads the {@link Deployment}. A start on a changed {@code --app} is an order for
 * that node, which stands until the next deploy. The node saves it in the record, and again if the
 * record has lost it.
 *
 * @param own the jar that was its {@code --app} as it started
 */
record JarChoice(String node, Jar own) {
  /**
   * A node that has no note, or has missed a deploy, cannot tell whether its {@code --app} has
   * changed since that deploy. It has, if some node has been restarted on the same.
   */
  Note atStart(Optional<Note> stored, Survey cluster, int format) {
    Deployment record =
        stored
            .map(Note::deployment)
            .filter(it -> it.revision() > cluster.deployment().revision())
            .orElse(cluster.deployment());
    // It was copied there for that deploy, and goes back with it.
    Trial trial = record.trial();
    boolean isOnTrial =
        trial != null
            && !trial.isRollback()
            && trial.stage() == Stage.ALL
            && trial.jar().isSameAs(own);
    boolean isOrder =
        stored
                .filter(it -> it.deployment().settledId() == record.settledId())
                .filter(it -> it.ownDigest().equals(own.digest()) ? it.prefersOwn() : !isOnTrial)
                .isPresent()
            || record.restarts().containsValue(own.digest())
            // Earlier formats keep restarts only in the nodes.
            || (format < Build.FORMAT_WITH_RESTARTS
                && cluster.nodes().stream().anyMatch(it -> isRestartedOnOwn(it, record)));
    return noteOf(record, own.digest(), isOrder);
  }

  /**
   * Returns the note once the node has heard of a deployment.
   *
   * @param appNow the digest of its {@code --app}. What is there at a deploy is no later order.
   */
  Note after(Note known, Deployment heard, Supplier<String> appNow) {
    if (heard.revision() < known.deployment().revision()) {
      return known;
    }
    boolean isSaved = own.digest().equals(heard.restarts().get(node));
    return heard.settledId() == known.deployment().settledId()
        ? noteOf(heard, known.ownDigest(), isSaved || known.prefersOwn())
        : noteOf(heard, appNow.get(), isSaved);
  }

  /** Returns the jar to run while the node tries no other. */
  Jar home(Note note) {
    Settled settled = note.deployment().settled();
    return settled == null || note.prefersOwn() ? own : settled.jar();
  }

  /** Returns the jar that the record is to have for this node alone, if any. */
  @Nullable Jar order(Note note) {
    return note.prefersOwn() ? own : null;
  }

  boolean isOrderSaved(Note note) {
    String saved = note.deployment().restarts().get(node);
    return note.prefersOwn() ? own.digest().equals(saved) : saved == null;
  }

  /** Whether a starting node would run a jar that the first nodes have yet to survive. */
  boolean wouldJumpTheTrial(Note note) {
    Trial trial = note.deployment().trial();
    return trial != null
        && !trial.isRollback()
        && trial.stage() != Stage.ALL
        && trial.jar().isSameAs(home(note));
  }

  private boolean isRestartedOnOwn(JarReport other, Deployment record) {
    return other.deploy() == record.settledId() && other.prefersOwn() && other.runs().isSameAs(own);
  }

  private Note noteOf(Deployment record, String appDigest, boolean isOrder) {
    Settled settled = record.settled();
    return new Note(record, appDigest, isOrder && settled != null && !settled.jar().isSameAs(own));
  }
}
