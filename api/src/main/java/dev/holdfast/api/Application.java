package dev.holdfast.api;

/**
 * A set of object types, and the ways to reach them.
 *
 * <p>A node finds its application with {@link java.util.ServiceLoader}: name the class in the jar's
 * {@code META-INF/services/dev.holdfast.api.Application}.
 *
 * <p>A node loads the jar afresh, with new static fields and a new instance of this class, before
 * it stops code that never returns or fills the heap, after a stack overflow, and when the heap
 * stays nearly full. So an application that starts threads or opens connections should also be
 * {@link AutoCloseable}. The old instance is closed once the new one serves, and in a deploy once
 * the new one has passed its trial. The new one's {@link #define} has run by then, so both cannot
 * listen on one port.
 *
 * <p>JDBC drivers, security providers, MBeans, native libraries, handlers of {@code
 * java.util.logging} and the defaults of {@code java.net} and of TLS belong to the load that
 * registers them, and go with it. So do the system and security properties that it sets, its
 * default locale and time zone, and its shutdown hooks, which are not run then.
 */
@FunctionalInterface
public interface Application {
  /**
   * Declares the application. A node calls this as it starts, when throwing stops the node, and
   * again for each fresh load. It must declare the same each time.
   */
  void define(Definition app);
}
