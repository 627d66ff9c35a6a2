package dev.holdfast.sandbox;

import dev.holdfast.api.Application;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.ContextLoader;
import dev.holdfast.runtime.guard.Guard;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Clears away the loads that a node has done with, and counts those that stay in memory. */
final class RetiredLoads {
  private static final Logger log = LoggerFactory.getLogger(Reloader.class);

  /** {@code close} may wait for ever for a lock that stopped code has left held. */
  private static final Duration CLOSE_TIME_MAX = Duration.ofSeconds(10);

  /** The serving load, a candidate and the way back need room beside what is kept already. */
  private static final long KEPT_BYTES_MAX = CheckedThread.HEAP_BYTES / 8 * 5;

  private final Set<ApplicationLoader> lingering =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** For one that has served. Its own threads may finish their work. */
  void add(ApplicationLoader loader, Application application) {
    lingering.add(loader);
    end(loader, application, () -> {});
  }

  /** For one that is not wanted. Whatever it has started ends. */
  static void discard(ApplicationLoader loader, @Nullable Application application) {
    end(loader, application, loader::banish);
  }

  void requireFewerThan(int most) throws ApplicationException {
    if (lingering.size() >= most) {
      System.gc();
    }
    if (count() >= most) {
      throw tooMany(most);
    }
  }

  /** The last load may be held for a while by idle threads, so it takes two to show a leak. */
  void requireRoom() throws ApplicationException {
    if (lingering.size() > 1 && StoppableThread.keptBytes() > KEPT_BYTES_MAX) {
      System.gc();
      if (count() > 1 && StoppableThread.keptBytes() > KEPT_BYTES_MAX) {
        throw tooMany(count());
      }
    }
  }

  private int count() {
    return List.copyOf(lingering).size();
  }

  private static ApplicationException tooMany(int loads) {
    return ApplicationException.of(
        loads + " earlier loads are still in memory. Does its close() end the threads it starts?");
  }

  private static void end(
      ApplicationLoader loader, @Nullable Application application, Runnable afterwards) {
    loader.retire();
    Json.forgetClasses();
    Errands.start(
        "close-application",
        () -> {
          try {
            if (application instanceof AutoCloseable closeable) {
              var _ =
                  Errands.start("close-application", () -> close(closeable)).join(CLOSE_TIME_MAX);
            }
          } catch (InterruptedException _) {
            // The rest is due all the same.
          }
          loader.holdings().release();
          afterwards.run();
        });
  }

  private static void close(AutoCloseable application) {
    try {
      Guard.run(() -> {
        try (var _ = ContextLoader.enter(application.getClass().getClassLoader())) {
          application.close();
        } catch (Exception failure) {
          throw new IllegalStateException(failure);
        }
      });
    } catch (ApplicationException failure) {
      log.warn("Failed to close an earlier load of the application", failure);
    }
  }
}
