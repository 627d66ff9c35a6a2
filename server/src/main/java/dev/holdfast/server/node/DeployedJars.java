package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.release.Build;
import dev.holdfast.server.disk.DeploymentFile;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node knows of its cluster's deployment, and the jars that it keeps for that. */
final class DeployedJars {
  private static final Logger log = LoggerFactory.getLogger(DeployedJars.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int TRIES_PER_WARNING = 10;
  private static final int SAVE_SECONDS_MAX = 10;

  private final NodeConfig config;
  private final DeploymentRecord record;
  private final DeploymentFile file;
  private final ApplicationJar own;
  private final JarChoice choice;
  private final JarShelf shelf;
  private volatile Note note;
  private @Nullable Note saved;
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private long tidiedAt;
  private List<Jar> kept = List.of();

  DeployedJars(NodeConfig config, String clusterId, DeploymentRecord record, ApplicationJar own) {
    this.config = config;
    this.record = record;
    this.own = own;
    file = new DeploymentFile(config.data(), clusterId);
    choice = new JarChoice(config.name().name(), own.jar());
    shelf = new JarShelf(config);
    note = new Note(Deployment.NONE, own.jar().digest(), false);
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
    return choice.home(note);
  }

  /** The same under a record that the node may not have heard of, unless it cannot be lent. */
  @Nullable Jar lendableHomeIn(Deployment later) {
    Note known = note;
    Jar home = choice.home(choice.after(known, later, known::ownDigest));
    return home.isSameAs(own.jar()) && !own.canBePacked() ? null : home;
  }

  /**
   * Returns the jar that a starting node is to run, once it can be had. It writes nothing, so the
   * node need not hold its data folder yet.
   */
  ApplicationJar choose(int format) throws IOException, InterruptedException {
    Optional<Note> stored = file.read();
    for (int tries = 0; ; tries++) {
      Survey now = record.awaitSurvey();
      note = choice.atStart(stored, now, format);
      String obstacle = "other nodes are trying this node's --app";
      if (choice.wouldJumpTheTrial(note)) {
        // They may all be dead, and nobody else would then end that deploy, or put its record back.
        Deployment known = deployment();
        var _ =
            record.change((held, nodes) ->
                (known.revision() > held.revision() ? known : held).advance(nodes));
      } else {
        try {
          return obtain(home(), now.nodes());
        } catch (IOException e) {
          obstacle = String.valueOf(e.getMessage());
        }
      }
      if (tries % TRIES_PER_WARNING == 0) {
        log.warn("Waiting for the deployed jar: {}", obstacle);
      }
      Thread.sleep(PAUSE);
    }
  }

  /** The coordinator is asked only for a jar that this node lacks. */
  ApplicationJar obtain(Jar jar) throws IOException, InterruptedException {
    try {
      return obtain(jar, List.of());
    } catch (IOException lack) {
      List<JarReport> nodes = record.awaitSurvey().nodes();
      if (shelf.lendersOf(jar, nodes).isEmpty()) {
        throw lack;
      }
      return obtain(jar, nodes);
    }
  }

  /** It holds for this run even if it cannot be saved. */
  void learn(Deployment heard) throws IOException {
    note = choice.after(note, heard, this::appDigestNow);
    if (note.deployment().revision() > 0 && !note.equals(saved)) {
      file.write(note);
      saved = note;
    }
  }

  /** Begins to tell the record which jar the node was restarted on, unless it knows. */
  CompletableFuture<?> saveOrder(int format) {
    Note known = note;
    if (format >= Build.FORMAT_WITH_RESTARTS && saving.isDone() && !choice.isOrderSaved(known)) {
      saving =
          record
              .noteRestart(choice.node(), choice.order(known), known.deployment().settledId())
              .orTimeout(SAVE_SECONDS_MAX, TimeUnit.SECONDS)
              .handle((_, _) -> null);
    }
    return saving;
  }

  /** Puts a jar on the shelf, and runs none of its code. */
  void fetch(Jar jar) throws IOException, InterruptedException {
    if (!shelf.hasSound(jar)) {
      ApplicationJar files = obtain(jar);
      try {
        shelf.put(files);
      } finally {
        if (!files.equals(own)) {
          files.close();
        }
      }
    }
  }

  /** Keeps the deployed jar and those that it may go back to, and deletes the rest. */
  void tidy(ApplicationJar running, boolean isProved) throws InterruptedException {
    long revision = deployment().revision();
    try {
      shelf.forgetStaleOffers();
      List<Jar> wanted = wanted(isProved);
      if (revision == tidiedAt && wanted.equals(kept)) {
        return;
      }
      shelf.keepOnly(wanted.stream().map(Jar::digest).toList());
      for (Jar jar : wanted) {
        if (jar.isSameAs(running.jar())) {
          shelf.put(running);
        } else if (shelf.fileOf(jar.digest()).isEmpty()) {
          fetch(jar);
        }
      }
      tidiedAt = revision;
      kept = wanted;
    } catch (IOException e) {
      log.debug("Failed to keep the deployed jars", e);
    }
  }

  private List<Jar> wanted(boolean isProved) {
    Settled settled = deployment().settled();
    return settled == null
        ? List.of()
        : Stream.of(settled.jar(), settled.replaces(), isProved ? null : deployment().fallback())
            .filter(Objects::nonNull)
            .toList();
  }

  private ApplicationJar obtain(Jar jar, List<JarReport> nodes)
      throws IOException, InterruptedException {
    return jar.isSameAs(own.jar()) ? own : shelf.obtain(jar, nodes);
  }

  private String appDigestNow() {
    try {
      return ClassPath.of(config.application()).digest();
    } catch (IOException _) {
      return note.ownDigest();
    }
  }
}
