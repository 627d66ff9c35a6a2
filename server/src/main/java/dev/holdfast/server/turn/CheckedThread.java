package dev.holdfast.server.turn;

import com.sun.management.ThreadMXBean;
import dev.holdfast.runtime.app.Doorkeeper;
import java.lang.StackWalker.StackFrame;
import java.lang.management.ManagementFactory;
import java.util.function.Predicate;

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

  CheckedThread(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  abstract void checkpoint();

  abstract void beforeAllocating(long bytes);

  /** Whether a throw from here could leave a class unusable, or shared state half changed. */
  static boolean isSpared() {
    return isWithin(frame ->
        initializesClass(frame)
            || ApplicationLoader.isFragile(frame)
            || isSynchronizedCollection(frame))
        || (isWithin(CheckedThread::authenticates) && isWithin(ApplicationLoader::isRefilling));
  }

  /** An object or a feed's copy is dropped once it has thrown, but an authenticator is not. */
  private static boolean authenticates(StackFrame frame) {
    return frame.getDeclaringClass() == Doorkeeper.class;
  }

  /** These hold their lock while they run a lambda, as in {@code removeIf}. */
  private static boolean isSynchronizedCollection(StackFrame frame) {
    return frame.getClassName().startsWith("java.util.Collections$Synchronized");
  }

  static boolean isWithin(Predicate<StackFrame> method) {
    return STACK.walk(frames -> frames.anyMatch(method));
  }

  /** A class whose initializer throws could never be used again. */
  static boolean initializesClass(StackFrame frame) {
    return frame.getMethodName().equals(INITIALIZER);
  }

  /** An {@code Error}, so that code which catches exceptions lets it pass. */
  static final class Aborted extends Error {
    Aborted(String why) {
      super(why);
    }
  }
}
