package dev.holdfast.sandbox;

import dev.holdfast.api.Application;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Loads;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the whole application afresh before any of its code is stopped, so that nobody uses what
 * the stop leaves half changed.
 *
 * <p>Code that must be stopped pauses at its checkpoint. The old classes go on serving while the
 * new ones are loaded, and only then does it throw. Whoever runs the application's code checks
 * afterwards that its load is still {@linkplain AppDefinition#newest the newest}, and otherwise
 * does the work again. All stops that come meanwhile share one reload, so a stranger who provokes
 * many cannot keep the node reloading. See {@code journal/reloading-after-a-stop.md}.
 */
public final class Reloader implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Reloader.class);

  /** Each load serves at least this long, and at least as long as it took to make. */
  private static final Duration SERVICE_MIN = Duration.ofSeconds(1);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** Nothing waits for the reload after a handler's or a feed's overflow, so it can be rare. */
  private static final Duration BETWEEN_OVERFLOW_RELOADS = Duration.ofMinutes(1);

  /**
   * A thread that the application started keeps its retired load in memory. Beyond this many, a
   * stop restarts the node.
   */
  private static final int LINGERING_MAX = 256;

  /** An overflow does without its reload beyond this many, so it never leads to a restart. */
  private static final int LINGERING_MAX_FOR_OVERFLOW = 4;

  /** Makes the application from a loader's classes. */
  public interface Finder {
    Application find(ApplicationLoader loader) throws IOException;
  }

  /** One jar. Its digest names the code, so that two builds differ. */
  record Code(Finder finder, String digest) {}

  record Load(
      Code code,
      ApplicationLoader loader,
      Application application,
      AppDefinition appDefinition,
      Map<String, String> settings) {
    Load {
      if (appDefinition.callerCheck().isPresent()) {
        // So that no earlier overflow is held against this load.
        Overflows.count();
      }
    }
  }

  private final AtomicReference<@Nullable Map<String, String>> nextSettings =
      new AtomicReference<>();

  /** Held while the newest load is replaced. */
  private final Object replacing = new Object();

  /** What the first load declared, without its code. */
  private final AppDefinition first;

  private final LeakWatch leaks =
      new LeakWatch(StoppableThread::keptBytes, HeapReserve.INSTANCE::shortages);
  private final Thread thread;
  private final RetiredLoads retired = new RetiredLoads();
  private final SideLoad side =
      new SideLoad(this::tryToLoadAside, this::isUsableAside, this::retire);
  private final AtomicReference<@Nullable Load> wayBack = new AtomicReference<>();
  private volatile Load newest;
  private volatile Map<String, String> wanted;

  /**
   * Has {@code application}, which is of {@code loader}'s classes, declare itself.
   *
   * @param digest names the code, so that two builds differ
   */
  public Reloader(
      ApplicationLoader loader,
      Application application,
      Finder finder,
      Map<String, String> settings,
      String digest) {
    wanted = settings;
    AppDefinition declared = AppDefinition.of(application, settings, digest);
    newest = new Load(new Code(finder, digest), loader, application, declared, settings);
    first =
        newest
            .appDefinition
            .withReloads(new ThreadsLoads(), new SoundAuthenticator(this::enterNewest))
            .following(() -> newest.appDefinition);
    int overflows = Guard.overflows();
    thread = Thread.ofPlatform().daemon().name("reload").start(() -> run(overflows));
  }

  /**
   * Returns the application, whose authenticator and {@link AppDefinition#newest} follow reloads.
   */
  public AppDefinition appDefinition() {
    return first;
  }

  /** Reloads within a few seconds. A setting that the application refuses keeps its old value. */
  public void changeSettings(Map<String, String> settings) {
    wanted = settings;
    nextSettings.set(settings);
  }

  /** Returns the settings as they were last given, though the application may have refused some. */
  public Map<String, String> wantedSettings() {
    return wanted;
  }

  /** Returns the settings that are in force. */
  public Map<String, String> settings() {
    return newest.settings;
  }

  public Fixtures fixtures() {
    return Fixtures.of(newest.appDefinition);
  }

  /** Fails if earlier loads have stayed in memory, and left no room for another jar's. */
  public void requireRoom() throws ApplicationException {
    retired.requireRoom();
  }

  /**
   * Has another jar's classes serve from now on, with all that has been compiled of them. Nothing
   * may use {@code next} afterwards, and it must have {@linkplain #fixtures changed no fixture}.
   * The load that served is set aside, as the {@linkplain #goBack way back}.
   *
   * @throws ApplicationException if it refuses a secret that has changed since it was loaded
   */
  public void switchTo(Reloader next) throws ApplicationException, InterruptedException {
    next.thread.interrupt();
    next.thread.join();
    synchronized (replacing) {
      Load load = next.newest;
      Map<String, String> settings = newest.settings;
      if (!load.settings.equals(settings) && !load.settings.equals(wanted)) {
        Load stale = load;
        load = Guard.call(() -> loadAfresh(stale, stale.loader.successor(), settings));
        RetiredLoads.discard(stale.loader, stale.application);
      }
      forgetWayBack();
      Load old = newest;
      newest = load;
      wayBack.set(old);
      ApplicationLoader.countRetirement();
      offerWanted();
    }
  }

  /**
   * Has the load serve again that the last switch set aside. Returns false if that is gone, since
   * some of its code had to be stopped or a secret has changed.
   */
  public boolean goBack() {
    synchronized (replacing) {
      Load former = wayBack.getAndSet(null);
      if (former == null) {
        return false;
      }
      if (former.loader.isInDoubt()) {
        retired.add(former.loader, former.application);
        return false;
      }
      Load tried = newest;
      newest = former;
      ApplicationLoader.countRetirement();
      RetiredLoads.discard(tried.loader, tried.application);
      offerWanted();
      return true;
    }
  }

  /** Retires the load that the last switch set aside. Any thread may ask. */
  public void forgetWayBack() {
    Load former = wayBack.getAndSet(null);
    if (former != null) {
      retired.add(former.loader, former.application);
    }
  }

  /** Gives up a jar that was loaded for a deploy, and has not served. */
  public void discard() {
    end(() -> RetiredLoads.discard(newest.loader, newest.application));
  }

  /** Gives up the classes of a jar that has yet to declare itself. */
  public static void discard(ApplicationLoader loader, @Nullable Application application) {
    RetiredLoads.discard(loader, application);
  }

  /** Nothing that the application computes afterwards may be used. */
  @Override
  public void close() {
    end(() -> {
      newest.loader.retire();
      newest.loader.holdings().release();
    });
  }

  /** No reload will come afterwards, and code that waited for one would halt the process. */
  private void end(Runnable retireNewest) {
    thread.interrupt();
    side.condemn();
    forgetWayBack();
    newest.loader.retire();
    Errands.start(
        "close-application",
        () -> {
          try {
            thread.join(); // It may be making one more load.
            retireNewest.run();
          } catch (InterruptedException _) {
            // Nobody knows this thread.
          }
        });
  }

  /** One jar may take a secret that another has refused. */
  private void offerWanted() {
    if (!wanted.equals(newest.settings)) {
      nextSettings.compareAndSet(null, wanted);
    }
  }

  private Load enterNewest() {
    Load aside = null;
    if (Thread.currentThread() instanceof TurnThread worker) {
      worker.requireWanted();
      leaks.awaitRoom();
      aside = worker.sideLoad;
    }
    Load load = aside != null && isUsableAside(aside) ? aside : newest;
    if (Thread.currentThread() instanceof CheckedThread checked) {
      checked.enter(load.loader);
    }
    return load;
  }

  private boolean isUsableAside(Load load) {
    return !load.loader.isRetired() && load.appDefinition.build() == newest.appDefinition.build();
  }

  private @Nullable Load tryToLoadAside() {
    try {
      retired.requireFewerThan(LINGERING_MAX);
      Load model = newest;
      Load load = Guard.call(() -> loadAfresh(model, model.loader.sibling(), model.settings));
      log.warn("Loaded the application once more, for turns that are long or may be stopped");
      return load;
    } catch (ApplicationException failure) {
      log.error(
          "Failed to load the application for turns that are long or may be stopped", failure);
      return null;
    }
  }

  private void run(int overflowsAtStart) {
    int overflows = overflowsAtStart;
    long overflowDueNanos = System.nanoTime();
    try {
      while (true) {
        Load former = wayBack.get();
        if (former != null && former.loader.isInDoubt()) {
          forgetWayBack();
        }
        Map<String, String> changed = nextSettings.getAndSet(null);
        if (changed != null) {
          adopt(changed);
        } else if (newest.loader.awaitStop(BETWEEN_LOOKS) && newest.loader.isInDoubt()) {
          // It asks twice, since a deploy may have put another load there meanwhile.
          tryToReload("some of its code must be stopped", LINGERING_MAX, newest.settings);
        } else if (Guard.overflows() != overflows && System.nanoTime() - overflowDueNanos >= 0) {
          overflows = Guard.overflows();
          overflowDueNanos = System.nanoTime() + BETWEEN_OVERFLOW_RELOADS.toNanos();
          tryToReload(
              "its code has overflowed a stack", LINGERING_MAX_FOR_OVERFLOW, newest.settings);
        } else {
          leaks.review(this::reloadForLeak);
        }
      }
    } catch (InterruptedException _) {
      // The node is stopping, or another has taken this jar over.
    }
  }

  private void reloadForLeak() throws InterruptedException {
    side.condemn();
    forgetWayBack();
    tryToReload(
        "the heap has filled. Does a static field keep growing?", LINGERING_MAX, newest.settings);
  }

  /** A value that is refused must not keep another secret's stolen value in force. */
  private void adopt(Map<String, String> wanted) throws InterruptedException {
    forgetWayBack();
    tryToReload("a secret has changed", LINGERING_MAX, wanted);
    List<String> names = namesNotAsIn(wanted);
    if (names.size() > 2) {
      // Some may work only together, as a key and its certificate do.
      for (String leftOut : names) {
        tryToChange(names.stream().filter(it -> !it.equals(leftOut)).toList(), wanted);
      }
    }
    if (names.size() > 1) {
      for (String name : names) {
        tryToChange(List.of(name), wanted);
      }
    }
    namesNotAsIn(wanted).forEach(name -> log.error("The secret {} keeps its old value", name));
  }

  private void tryToChange(List<String> names, Map<String, String> wanted)
      throws InterruptedException {
    var settings = new TreeMap<>(newest.settings);
    names.forEach(name -> settings.put(name, wanted.get(name)));
    if (!settings.equals(newest.settings)) {
      tryToReload("the secrets " + names + " have changed", LINGERING_MAX, settings);
    }
  }

  private List<String> namesNotAsIn(Map<String, String> wanted) {
    return wanted.keySet().stream()
        .filter(it -> !Objects.equals(wanted.get(it), newest.settings.get(it)))
        .toList();
  }

  private void tryToReload(String why, int lingeringMax, Map<String, String> settings)
      throws InterruptedException {
    long beganAtNanos = System.nanoTime();
    try {
      retired.requireFewerThan(lingeringMax);
      synchronized (replacing) {
        replaceWith(Guard.call(() -> loadAfresh(newest, newest.loader.successor(), settings)));
      }
      long millis = Duration.ofNanos(System.nanoTime() - beganAtNanos).toMillis();
      log.warn("Reloaded the application in {} ms, because {}", millis, why);
    } catch (ApplicationException failure) {
      log.error("Failed to reload the application, though {}", why, failure);
    }
    long tookNanos = System.nanoTime() - beganAtNanos;
    Thread.sleep(Duration.ofNanos(Math.max(SERVICE_MIN.toNanos(), tookNanos)));
  }

  private static Load loadAfresh(
      Load model, ApplicationLoader loader, Map<String, String> settings) {
    Application application;
    try {
      application = model.code.finder.find(loader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      AppDefinition appDefinition = AppDefinition.of(application, settings, model.code.digest);
      if (!outlineOf(appDefinition).equals(outlineOf(model.appDefinition))) {
        throw new IllegalStateException("define() must declare the same each time");
      }
      if (!settings.equals(model.settings)
          && !serversOf(appDefinition).equals(serversOf(model.appDefinition))) {
        throw new IllegalStateException(
            "a destination's name, scheme, host or port changes only with a restart");
      }
      return new Load(model.code, loader, application, appDefinition, settings);
    } catch (RuntimeException | Error failure) {
      RetiredLoads.discard(loader, application);
      throw failure;
    }
  }

  /** Returns what all loads of one jar must agree on. */
  private static List<Object> outlineOf(AppDefinition load) {
    return List.of(
        load.types(),
        load.router().typesByRoute(),
        load.router().feeds(),
        load.callerCheck().isPresent());
  }

  private static List<String> serversOf(AppDefinition load) {
    return load.destinations().stream().map(it -> it.name() + " " + it.url().resolve("/")).toList();
  }

  private void replaceWith(Load fresh) {
    Load old = newest;
    // In this order, whoever has seen the effect of a stop also sees that its load is replaced.
    newest = fresh;
    retire(old);
  }

  private void retire(Load old) {
    ApplicationLoader.countRetirement();
    retired.add(old.loader, old.application);
  }

  private final class ThreadsLoads implements Loads {
    @Override
    public AppDefinition newest() {
      return enterNewest().appDefinition;
    }

    @Override
    public <R> R aside(Supplier<R> work) {
      if (!(Thread.currentThread() instanceof TurnThread worker)) {
        return work.get();
      }
      Load load = side.enter();
      if (load == null) {
        return work.get();
      }
      worker.sideLoad = load;
      try {
        return work.get();
      } finally {
        worker.sideLoad = null;
        side.leave(load);
      }
    }
  }
}
