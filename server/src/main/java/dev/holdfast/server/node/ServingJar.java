package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.sandbox.Reloader;
import dev.holdfast.server.admin.Schemas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jar whose code a node runs, and the way to put another in its place while the node serves.
 * One thread at a time may change it. An {@link IOException} says why a jar is refused.
 */
final class ServingJar implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ServingJar.class);
  private static final int LOAD_SECONDS_MAX = 30;

  private final ApplicationJar own;
  private final Reloader reloader;
  private volatile ApplicationJar present;
  private volatile List<Declaration> declared = List.of();

  /** Its threads may yet load classes. */
  private ApplicationJar former;

  /** A jar that has been loaded and checked, and does not serve yet. */
  record Candidate(ApplicationJar files, Reloader classes, JarSchema schema, List<String> risks) {}

  /** Loads the node's own jar, which it then keeps until it is closed. */
  ServingJar(ApplicationJar own, Map<String, String> settings) throws IOException {
    this.own = own;
    present = own;
    former = own;
    reloader = own.load(settings);
  }

  /** It follows each switch. */
  AppDefinition appDefinition() {
    return reloader.appDefinition();
  }

  void changeSettings(Map<String, String> settings) {
    reloader.changeSettings(settings);
  }

  ApplicationJar own() {
    return own;
  }

  ApplicationJar files() {
    return present;
  }

  Jar jar() {
    return present.jar();
  }

  List<Declaration> declarations() {
    return declared;
  }

  void declares(JarSchema schema) {
    declared = schema.declarations();
  }

  /** For a node that has not joined yet, and whose jar is checked afterwards. */
  void beginWith(ApplicationJar files) throws IOException, InterruptedException {
    Reloader classes = load(files);
    try {
      requireSameFixtures(classes, files, List.of());
      take(files, classes);
    } catch (IOException refusal) {
      discard(files, classes);
      throw new IOException(
          "%s. The cluster's deployed jar is that one, so give it to this node as --app"
              .formatted(refusal.getMessage()),
          refusal);
    }
  }

  /** It changes nothing. From now on, this class closes {@code files}. */
  Candidate check(ApplicationJar files, Schemas schemas) throws IOException, InterruptedException {
    Reloader classes = load(files);
    try {
      JarSchema schema = runApplication(() -> schemas.vet(JarSchema.of(classes.appDefinition())));
      boolean hasSameFeeds = feedsOf(schema.declarations()).equals(feedsOf(declared));
      requireSameFixtures(
          classes, files, hasSameFeeds ? List.of() : List.of("the feeds' views or changes"));
      return new Candidate(files, classes, schema, schema.rollbackRisks(declared));
    } catch (IOException refusal) {
      discard(files, classes);
      throw refusal;
    }
  }

  /** The history is saved first, since the links send it ahead of all that the jar writes. */
  void switchTo(Candidate next, Schemas schemas) throws IOException, InterruptedException {
    try {
      schemas.admitAndSave(next.schema);
      take(next.files, next.classes);
    } catch (IOException | IllegalArgumentException refusal) {
      discard(next);
      throw new IOException(refusal.getMessage(), refusal);
    }
    declares(next.schema);
  }

  void discard(Candidate unused) {
    discard(unused.files, unused.classes);
  }

  @Override
  public void close() {
    reloader.close();
    release(former);
    release(present);
  }

  private void take(ApplicationJar files, Reloader classes)
      throws IOException, InterruptedException {
    try {
      reloader.switchTo(classes);
    } catch (ApplicationException failure) {
      throw new IOException("it refuses the present secrets: " + failure.getMessage(), failure);
    }
    release(former);
    former = present;
    present = files;
    log.info("This node now runs {}", files.label());
  }

  private Reloader load(ApplicationJar files) throws IOException, InterruptedException {
    try {
      return runApplication(() -> files.load(reloader.settings()));
    } catch (IOException refusal) {
      release(files);
      throw refusal;
    }
  }

  private void requireSameFixtures(Reloader next, ApplicationJar files, List<String> alsoChanged)
      throws IOException {
    var changed = new ArrayList<>(reloader.fixturesChangedBy(next));
    changed.addAll(alsoChanged);
    if (!changed.isEmpty()) {
      throw new IOException(
          "%s changes %s, which needs the nodes to be restarted in turn on it"
              .formatted(files.label(), String.join(" and ", changed)));
    }
  }

  private static List<Declaration> feedsOf(List<Declaration> all) {
    return all.stream().filter(it -> it.kind() == Declaration.Kind.FEED).toList();
  }

  /** A new jar's code may throw anything, or never return. */
  private static <T> T runApplication(Callable<T> work) throws IOException, InterruptedException {
    var task = new FutureTask<>(work);
    Errands.start("load-application", task);
    try {
      return task.get(LOAD_SECONDS_MAX, TimeUnit.SECONDS);
    } catch (TimeoutException _) {
      throw new IOException("it took over %d s to declare itself".formatted(LOAD_SECONDS_MAX));
    } catch (ExecutionException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      log.warn("A jar is refused", cause);
      boolean explains = cause instanceof IOException || cause instanceof IllegalArgumentException;
      throw new IOException(explains ? cause.getMessage() : "it threw " + cause, cause);
    } finally {
      task.cancel(true);
    }
  }

  private void discard(ApplicationJar files, Reloader classes) {
    classes.discard();
    release(files);
  }

  /** Closes a copy of a jar, unless it is the node's own. */
  void release(ApplicationJar files) {
    try {
      if (!files.equals(own)) {
        files.close();
      }
    } catch (IOException e) {
      log.warn("Failed to delete the copy of a jar", e);
    }
  }
}
