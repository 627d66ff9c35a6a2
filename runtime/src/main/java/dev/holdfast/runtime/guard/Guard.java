package dev.holdfast.runtime.guard;

import dev.holdfast.replication.Invariant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an application's code. Every call into that code passes through here, whether it is direct,
 * as to a handler, or indirect, as when a codec calls a record's constructor.
 *
 * <p>Whatever the code throws, {@code Error}s included, comes out as an {@link
 * ApplicationException}. That is checked, so no caller can forget it, and it is safe to log.
 */
public final class Guard {
  /** Thrown by the runtime through the application's code. It is not that code's failure. */
  public abstract static class RuntimeError extends Error {
    protected RuntimeError(String message, @Nullable Throwable cause) {
      super(message, cause, false, cause != null);
    }
  }

  private static final AtomicInteger OVERFLOWS = new AtomicInteger();

  private Guard() {}

  /** Notes what an application's code has thrown. It is safe to call on a nearly full stack. */
  public static void onThrown(Object thrown) {
    if (thrown instanceof StackOverflowError) {
      OVERFLOWS.incrementAndGet();
    }
  }

  /** Returns a count that moves whenever an application's code overflows a stack in this JVM. */
  public static int overflows() {
    return OVERFLOWS.get();
  }

  /** Returns what {@code code} returns. */
  public static <R extends @Nullable Object> R call(Supplier<R> code) throws ApplicationException {
    try {
      return code.get();
    } catch (RuntimeError | Invariant.Violation notTheApplications) {
      throw notTheApplications;
    } catch (Throwable thrown) {
      throw ApplicationException.copyOf(thrown);
    }
  }

  /** Runs {@code code}. */
  public static void run(Runnable code) throws ApplicationException {
    var _ =
        call(() -> {
          code.run();
          return true;
        });
  }
}
