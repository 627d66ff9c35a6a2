package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.sandbox.ApplicationLoader;
import dev.holdfast.sandbox.Fixtures;
import dev.holdfast.sandbox.Reloader;
import dev.holdfast.server.admin.Schemas;
import java.io.IOException;
import java.net.BindException;
import java.nio.channels.OverlappingFileLockException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jar whose code a node runs, and the way to put another in its place while the node serves.
 * One thread at a time may change it. An {@link IOException} says why a jar is refused.
 */
final class ServingJar implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ServingJar.class);
  private static final int LOAD_SECONDS_MAX = 30;
  private static final int CAUSES_MAX = 8;

  private final ApplicationJar own;
  private final Reloader reloader;
  private volatile ApplicationJar present;
  private volatile List<Declaration> declared = List.of();

  /** The way back during a deploy. Afterwards its threads may yet load classes. */
  private ApplicationJar former;

  private List<Declaration> formerlyDeclared = List.of();

  /** A jar that has been loaded and checked, and does not serve yet. */
  record Candidate(ApplicationJar files, Reloader classes, JarSchema schema, List<String> risks) {}

  /** Loads the jar that a node starts on. It closes every jar that it is given but {@code own}. */
  ServingJar(ApplicationJar own, ApplicationJar first, Map<String, String> settings)
      throws IOException {
    this.own = own;
    present = first;
    former = own;
    try {
      reloader = first.load(settings);
    } catch (IOException | RuntimeException failure) {
      release(first);
      throw failure;
    }
  }

  /** It follows each switch. */
  AppDefinition appDefinition() {
    return reloader.appDefinition();
  }

  void changeSettings(Map<String, String> settings) {
    reloader.changeSettings(settings);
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

  Fixtures fixtures() {
    return reloader.fixtures();
  }

  void declares(JarSchema schema) {
    declared = schema.declarations();
  }

  /**
   * It changes nothing. From now on, this class closes {@code files}.
   *
   * @param isOnTrial whether the jar must also be no worse than the present one
   */
  Candidate check(ApplicationJar files, Schemas schemas, boolean isOnTrial)
      throws IOException, InterruptedException {
    Reloader classes;
    try {
      if (isOnTrial) {
        requireRoom();
      }
      classes = load(files);
    } catch (IOException | InterruptedException | RuntimeException refusal) {
      release(files);
      throw refusal;
    }
    try {
      JarSchema schema =
          runApplication(() -> schemas.vet(JarSchema.of(classes.appDefinition())), _ -> {});
      if (isOnTrial) {
        Optional<String> flaw = schemas.whyRestartsFor(schema);
        if (flaw.isEmpty()) {
          flaw = runApplication(() -> files.flawOfReplies(classes), _ -> {});
        }
        if (flaw.isPresent()) {
          throw new IOException(files.label() + " " + flaw.get());
        }
      }
      requireMayFollow(files, new JarOutline(classes.fixtures(), schema.declarations()), isOnTrial);
      return new Candidate(files, classes, schema, schema.rollbackRisks(declared));
    } catch (IOException | InterruptedException | RuntimeException refusal) {
      discard(files, classes);
      throw refusal;
    }
  }

  /**
   * The history is saved first, since the links send it ahead of all that the jar writes. The load
   * that served is kept until {@link #forgetWayBack}.
   */
  void switchTo(Candidate next, Schemas schemas) throws IOException, InterruptedException {
    try {
      schemas.admitAndSave(next.schema);
      reloader.switchTo(next.classes);
    } catch (ApplicationException failure) {
      discard(next);
      throw new IOException("it refuses the present secrets: " + failure.getMessage(), failure);
    } catch (IOException | IllegalArgumentException refusal) {
      discard(next);
      throw new IOException(refusal.getMessage(), refusal);
    }
    release(former);
    serve(next.files, next.schema.declarations());
  }

  /** Has the load serve again that did before the last switch, if that is of this jar and sound. */
  boolean goBackTo(Jar jar) {
    if (!former.jar().isSameAs(jar) || !reloader.goBack()) {
      return false;
    }
    serve(former, formerlyDeclared);
    return true;
  }

  void forgetWayBack() {
    reloader.forgetWayBack();
    formerlyDeclared = List.of(); // They refer to its classes.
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

  private void serve(ApplicationJar files, List<Declaration> declarations) {
    former = present;
    formerlyDeclared = declared;
    present = files;
    declared = declarations;
    log.info("This node now runs {}", files.label());
  }

  /** The jar may take a secret that the present one has refused, or may refuse that too. */
  private Reloader load(ApplicationJar files) throws IOException, InterruptedException {
    Map<String, String> inForce = reloader.settings();
    Map<String, String> wanted = reloader.wantedSettings();
    if (!wanted.equals(inForce)) {
      try {
        return load(files, wanted);
      } catch (IOException _) {
        log.warn("{} is loaded with the secrets that are in force", files.label());
      }
    }
    return load(files, inForce);
  }

  private static Reloader load(ApplicationJar files, Map<String, String> settings)
      throws IOException, InterruptedException {
    ApplicationLoader loader = files.newLoader();
    try {
      return runApplication(() -> files.load(loader, settings), Reloader::discard);
    } catch (IOException refusal) {
      if (refusal.getCause() instanceof TimeoutException) {
        Reloader.discard(loader, null);
      }
      throw refusal;
    }
  }

  private void requireRoom() throws IOException {
    try {
      reloader.requireRoom();
    } catch (ApplicationException full) {
      throw new IOException(
          "its heap has no room for another jar, so it needs a restart. " + full.getMessage(),
          full);
    }
  }

  private void requireMayFollow(ApplicationJar files, JarOutline next, boolean isOnTrial)
      throws IOException {
    var now = new JarOutline(fixtures(), declared);
    Optional<String> restarts = now.whyRestartsFor(next);
    if (restarts.isPresent()) {
      throw new IOException(files.label() + " " + restarts.get());
    }
    List<String> broken = now.constructorsBrokenBy(next);
    if (isOnTrial && !broken.isEmpty()) {
      throw new IOException(
          "the constructors of %s threw for an empty object with the id 0, and the present jar's do not. Its log has their exceptions"
              .formatted(broken));
    }
  }

  /** A new jar's code may throw anything, or never return. */
  private static <T> T runApplication(Callable<T> work, Consumer<T> ifTooLate)
      throws IOException, InterruptedException {
    var task = new CompletableFuture<T>();
    Errands.start(
        "load-application",
        () -> {
          try {
            T result = work.call();
            if (!task.complete(result)) {
              ifTooLate.accept(result);
            }
          } catch (Throwable failure) {
            task.completeExceptionally(failure);
          }
        });
    try {
      return task.get(LOAD_SECONDS_MAX, TimeUnit.SECONDS);
    } catch (TimeoutException late) {
      throw new IOException(
          "it took over %d s to declare itself".formatted(LOAD_SECONDS_MAX), late);
    } catch (ExecutionException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      log.warn("A jar is refused", cause);
      boolean explains = cause instanceof IOException || cause instanceof IllegalArgumentException;
      String why = explains ? cause.getMessage() : "it threw " + cause;
      throw new IOException(
          isTaken(cause)
              ? why
                  + ". A process has only one of that, so this needs the nodes to be restarted in"
                  + " turn on it"
              : why,
          cause);
    } finally {
      task.cancel(true);
    }
  }

  /** Whether it failed for a port, a file's lock or the like, which the present load holds. */
  private static boolean isTaken(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(CAUSES_MAX)
        .anyMatch(it ->
            it instanceof BindException
                || it instanceof OverlappingFileLockException
                || it instanceof UnsatisfiedLinkError
                || String.valueOf(it.getMessage()).equals("factory already defined"));
  }

  private void discard(ApplicationJar files, Reloader classes) {
    classes.discard();
    release(files);
  }

  /** Closes a copy of a jar, unless it is the node's own. */
  private void release(ApplicationJar files) {
    try {
      if (!files.equals(own)) {
        files.close();
      }
    } catch (IOException e) {
      log.warn("Failed to delete the copy of a jar", e);
    }
  }
}
