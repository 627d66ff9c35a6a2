package dev.holdfast.api;

/**
 * A set of object types, and the ways to reach them.
 *
 * <p>A node finds its application with {@link java.util.ServiceLoader}: name the class in the jar's
 * {@code META-INF/services/dev.holdfast.api.Application}.
 */
@FunctionalInterface
public interface Application {
  /** Declares the application. Each node calls this once as it starts; throwing stops the node. */
  void define(Definition app);
}
