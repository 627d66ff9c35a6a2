package dev.holdfast.runtime.guard;

import org.jspecify.annotations.Nullable;

/**
 * Lends this thread to an application's class loader until it is closed. {@code ServiceLoader} and
 * many libraries look there, and would silently find nothing of the application's in the node's.
 */
public final class ContextLoader implements AutoCloseable {
  private final @Nullable ClassLoader previous = Thread.currentThread().getContextClassLoader();

  private ContextLoader() {}

  /** Makes {@code loader} this thread's context class loader. */
  public static ContextLoader enter(ClassLoader loader) {
    var scope = new ContextLoader();
    Thread.currentThread().setContextClassLoader(loader);
    return scope;
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previous);
  }
}
