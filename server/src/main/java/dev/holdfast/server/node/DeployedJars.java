package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.server.disk.DeploymentFile;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node knows of its cluster's deployment, and the jars that it keeps for that. */
final class DeployedJars {
  private static final Logger log = LoggerFactory.getLogger(DeployedJars.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int TRIES_FOR_A_DEPLOY = 10;
  private static final int TRIES_PER_WARNING = 10;

  private final NodeConfig config;
  private final DeploymentRecord record;
  private final DeploymentFile file;
  private final ApplicationJar own;
  private final JarShelf shelf;
  private volatile Note note;
  private volatile List<String> lent = List.of();
  private @Nullable Note saved;

  /** Those that an operator has brought for a deploy that this node has yet to hear of. */
  private List<String> offered = List.of();

  private long tidiedAt;

  /** It writes nothing, so the node need not hold its data folder yet. */
  DeployedJars(NodeConfig config, String clusterId, DeploymentRecord record, ApplicationJar own)
      throws IOException, InterruptedException {
    this.config = config;
    this.record = record;
    this.own = own;
    file = new DeploymentFile(config.data(), clusterId);
    shelf = new JarShelf(config);
    note = JarChoice.atStart(file.read(), record.awaitSurvey(), own.jar());
  }

  JarShelf shelf() {
    return shelf;
  }

  Deployment deployment() {
    return note.deployment();
  }

  boolean prefersOwn() {
    return note.prefersOwn();
  }

  /** The jar to run while the node tries no other. */
  Jar home() {
    return JarChoice.of(note, own.jar());
  }

  List<String> lent() {
    return lent;
  }

  /** For a starting node. It waits for as long as no running node has the jar. */
  ApplicationJar awaitHome() throws InterruptedException {
    for (int tries = 0; ; tries++) {
      try {
        return obtainOnce(home());
      } catch (IOException e) {
        if (tries % TRIES_PER_WARNING == 0) {
          log.warn("Waiting for the deployed jar: {}", e.getMessage());
        }
        Thread.sleep(PAUSE);
        note = JarChoice.after(note, record.awaitSurvey().deployment(), note.ownDigest());
      }
    }
  }

  ApplicationJar obtain(Jar jar) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return obtainOnce(jar);
      } catch (IOException e) {
        if (tries == TRIES_FOR_A_DEPLOY) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  /** It holds for this run even if it cannot be saved. */
  void learn(Deployment heard) throws IOException {
    Note known = note;
    note =
        JarChoice.after(
            known,
            heard,
            JarChoice.settlesAnother(known, heard) ? ownDigestNow() : known.ownDigest());
    if (note.deployment().revision() > 0 && !note.equals(saved)) {
      file.write(note);
      saved = note;
    }
  }

  synchronized void keep(ApplicationJar jar) throws IOException {
    shelf.put(jar);
    lent = shelf.digests();
  }

  /** Keeps the jars of a deploy that is about to begin. Returns the second, unless it cannot. */
  synchronized @Nullable Jar offer(ApplicationJar next, ApplicationJar present) throws IOException {
    offered = List.of(next.jar().digest(), present.jar().digest());
    tidyExcept(wanted());
    keep(next);
    if (!present.canBePacked()) {
      return null;
    }
    keep(present);
    return present.jar();
  }

  /** Keeps the deployed jar and the one before it, and deletes the rest. */
  void tidy(ApplicationJar running) throws InterruptedException {
    Deployment order = deployment();
    if (order.revision() == tidiedAt) {
      return;
    }
    try {
      for (Jar jar : wanted()) {
        if (jar.isSameAs(running.jar())) {
          keep(running);
        } else if (shelf.fileOf(jar.digest()).isEmpty()) {
          fetch(jar);
        }
      }
      tidyExcept(wanted());
      tidiedAt = order.revision();
    } catch (IOException e) {
      log.debug("Failed to keep the deployed jars", e);
    }
  }

  private void fetch(Jar jar) throws IOException, InterruptedException {
    ApplicationJar files = obtainOnce(jar);
    try {
      keep(files);
    } finally {
      if (!files.equals(own)) {
        files.close();
      }
    }
  }

  private synchronized void tidyExcept(List<Jar> wanted) throws IOException {
    var digests = new ArrayList<>(offered);
    wanted.forEach(jar -> digests.add(jar.digest()));
    shelf.keepOnly(digests);
    lent = shelf.digests();
  }

  private List<Jar> wanted() {
    Settled settled = deployment().settled();
    Deployment.Trial trial = deployment().trial();
    return Stream.of(
            settled == null ? null : settled.jar(),
            settled == null ? null : settled.replaces(),
            trial == null ? null : trial.jar(),
            trial == null ? null : trial.replaces())
        .filter(Objects::nonNull)
        .toList();
  }

  /** The coordinator is asked only for a jar that this disk lacks. */
  private ApplicationJar obtainOnce(Jar jar) throws IOException, InterruptedException {
    if (jar.isSameAs(own.jar())) {
      return own;
    }
    try {
      return shelf.obtain(jar, List.of());
    } catch (IOException _) {
      return shelf.obtain(jar, record.awaitSurvey().nodes());
    }
  }

  /** An operator may have copied a deployed jar there, and that is no order to run it later. */
  private String ownDigestNow() {
    try {
      return ClassPath.of(config.application()).digest();
    } catch (IOException _) {
      return note.ownDigest();
    }
  }
}
