package dev.holdfast.server.turn;

import com.sun.management.ThreadMXBean;
import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.server.turn.FragileMethods.Throw;
import java.lang.StackWalker.StackFrame;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A thread that acts at the {@link Checkpoints} in an application's code. */
abstract class CheckedThread extends Thread {
  static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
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

  private @Nullable Aborted aborted;

  CheckedThread(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  abstract void checkpoint();

  abstract void beforeAllocating(long bytes);

  /** Whether it has been stopped. Its thread-locals may be half changed, so it must retire. */
  final boolean hasAborted() {
    return aborted != null;
  }

  /** Returns what a checkpoint throws. */
  final Aborted abort(String why) {
    aborted = new Aborted(why);
    return aborted;
  }

  /** Code that ran because of a stop could let other threads at what is half changed. */
  final void beforeCatching() {
    if (aborted != null && !isSpared(Throw.STOP)) {
      throw aborted;
    }
  }

  /** Whether a throw from here could leave a class unusable, or shared state half changed. */
  static boolean isSpared(Throw kind) {
    List<StackFrame> outermostFirst = STACK.walk(Stream::toList).reversed();
    boolean shared = outermostFirst.stream().anyMatch(CheckedThread::authenticates);
    return outermostFirst.stream().anyMatch(CheckedThread::initializesClass)
        || outermostFirst.stream()
            .dropWhile(frame -> !ApplicationLoader.hasLoaded(frame))
            .anyMatch(frame -> ApplicationLoader.isFragile(frame, kind, shared));
  }

  /** An object or a feed's copy is dropped once it has thrown, but an authenticator is not. */
  private static boolean authenticates(StackFrame frame) {
    return frame.getDeclaringClass() == Doorkeeper.class;
  }

  /** A class whose initializer throws could never be used again. */
  private static boolean initializesClass(StackFrame frame) {
    return frame.getMethodName().equals(INITIALIZER);
  }

  /** An {@code Error}, so that code which catches exceptions lets it pass. */
  static final class Aborted extends Error {
    private Aborted(String why) {
      super(why);
    }
  }
}
