package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.util.Optional;

/** The rule that a node runs whichever it was given last: the deployed jar, or its own. */
final class JarChoice {
  private JarChoice() {}

  /**
   * A node that has no note, or has missed a deploy, cannot tell which it was given last. It
   * prefers its own only if other nodes have been restarted on the same since that deploy.
   */
  static Note atStart(Optional<Note> stored, Survey cluster, Jar own) {
    Note known =
        stored
            .map(it -> after(it, cluster.deployment(), own.digest()))
            .orElse(new Note(cluster.deployment(), own.digest(), false));
    Settled settled = known.deployment().settled();
    boolean prefersOwn =
        known.prefersOwn()
            || !known.ownDigest().equals(own.digest())
            || cluster.nodes().stream().anyMatch(it -> it.prefersOwn() && it.runs().isSameAs(own));
    return new Note(
        known.deployment(),
        own.digest(),
        prefersOwn && settled != null && !settled.jar().isSameAs(own));
  }

  /** Returns the note once a node has heard of a deployment, while its own jar has that digest. */
  static Note after(Note known, Deployment heard, String ownDigest) {
    if (heard.revision() <= known.deployment().revision()) {
      return known;
    }
    return settlesAnother(known, heard)
        ? new Note(heard, ownDigest, false)
        : new Note(heard, known.ownDigest(), known.prefersOwn());
  }

  static boolean settlesAnother(Note known, Deployment heard) {
    return heard.settled() != null && !heard.settled().equals(known.deployment().settled());
  }

  /** Returns the jar to run while the node tries no other. */
  static Jar of(Note note, Jar own) {
    Settled settled = note.deployment().settled();
    return settled == null || note.prefersOwn() ? own : settled.jar();
  }
}
