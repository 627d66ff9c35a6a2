package dev.holdfast.sandbox;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A thread that acts at the {@link CancellationPoints} in an application's code. */
public abstract class CheckedThread extends Thread {
  public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  static final long LARGE_BYTES = HEAP_BYTES / 1024;

  /**
   * Reading the meter is a native call. So it is done at one checkpoint in this many, and ever less
   * often while a task allocates little, or it would take most of a tight loop's time.
   */
  static final int STRIDE_MIN = 16;

  static final int STRIDE_MAX = 2048;
  static final long LITTLE_BYTES = 1 << 10;

  static final String INITIALIZER = "<clinit>";

  static final ThreadMXBean METER = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final int retirementsAtBirth = ApplicationLoader.retirements();

  /** The newest load whose code it may be running. */
  private volatile @Nullable ApplicationLoader entered;

  /** Why it was stopped, once it has been. */
  private @Nullable String stoppedFor;

  private long uncheckedBytes;

  CheckedThread(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  abstract void checkpoint();

  abstract void beforeAllocating(long bytes);

  /** Counts what the JDK allocates here, and returns true once for each {@link #LARGE_BYTES}. */
  final boolean addsUpToMuch(long bytes) {
    uncheckedBytes += bytes;
    if (uncheckedBytes < LARGE_BYTES) {
      return false;
    }
    uncheckedBytes = 0;
    return true;
  }

  /** Called on this thread before it waits for a reload. */
  void beforeAwaitingReload() {}

  /** Call it on this thread. Libraries find classes through it, and must find their own load's. */
  final void enter(ApplicationLoader loader) {
    if (entered != loader) {
      entered = loader;
      setContextClassLoader(loader);
    }
  }

  /**
   * Has the load that this thread is running replaced, and waits for that. Call it before an
   * interrupt, which may end a wait in the middle of a change.
   */
  public final void retireItsLoad() {
    if ((entered != null ? entered : getContextClassLoader()) instanceof ApplicationLoader loader) {
      loader.awaitRetirement();
    }
  }

  /** For the threads that an application starts. One of a shared pool may run another load. */
  static void abortIfBanished() {
    if (currentThread().getContextClassLoader() instanceof ApplicationLoader loader
        && loader.isBanished()
        && STACK.walk(
            frames -> frames.anyMatch(it -> it.getDeclaringClass().getClassLoader() == loader))) {
      currentThread().interrupt(); // Or it could catch this, and wait for ever.
      UncaughtExceptionHandler handler = currentThread().getUncaughtExceptionHandler();
      if (!(handler instanceof QuietEnd)) {
        currentThread().setUncaughtExceptionHandler(new QuietEnd(handler));
      }
      throw new Aborted("Its jar has been discarded.");
    }
  }

  /** The process's handler may be the serving jar's, which would take this end for a failure. */
  private record QuietEnd(UncaughtExceptionHandler others) implements UncaughtExceptionHandler {
    @Override
    public void uncaughtException(Thread thread, Throwable cause) {
      if (!(cause instanceof Aborted)) {
        others.uncaughtException(thread, cause);
      }
    }
  }

  final boolean hasAborted() {
    return stoppedFor != null;
  }

  /** Whether its thread-locals may be half changed, or keep a retired load's classes in memory. */
  public final boolean mustRetire() {
    return hasAborted() || retirementsAtBirth != ApplicationLoader.retirements();
  }

  /**
   * Waits until the classes that this thread is running have been replaced, and then throws. Until
   * then other threads see only a pause, and afterwards nothing that they see there is used.
   *
   * <p>Within a class's initializer it returns instead. That class may be the JDK's, which would
   * stay unusable, or build a large table, which would fail in every load.
   */
  final void abort(String why) {
    if (STACK.walk(frames -> frames.anyMatch(it -> it.getMethodName().equals(INITIALIZER)))) {
      return;
    }
    stoppedFor = why;
    for (ApplicationLoader loader : loadersInUse()) {
      beforeAwaitingReload();
      loader.awaitRetirement();
    }
    throw new Aborted(why);
  }

  /** Code that caught a stop could go on for ever, or go on to fill the heap. */
  final void beforeCatching() {
    if (stoppedFor != null) {
      abort(stoppedFor);
    }
  }

  private static List<ApplicationLoader> loadersInUse() {
    return STACK.walk(frames ->
        frames
            .map(it -> it.getDeclaringClass().getClassLoader())
            .filter(ApplicationLoader.class::isInstance)
            .map(ApplicationLoader.class::cast)
            .filter(it -> !it.isRetired())
            .distinct()
            .toList());
  }

  /** An {@code Error}, so that code which catches exceptions lets it pass. */
  static final class Aborted extends Error {
    private Aborted(String why) {
      super(why);
    }
  }
}
