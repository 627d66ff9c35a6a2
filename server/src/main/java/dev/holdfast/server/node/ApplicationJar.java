package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds the one {@link Application} in a jar. */
final class ApplicationJar {
  private ApplicationJar() {}

  /** The jar stays open for the life of the process, as its classes are loaded on first use. */
  static Application load(Path jar) throws IOException {
    if (!Files.exists(jar)) {
      throw new IOException("the application " + jar + " does not exist");
    }
    var loader =
        new URLClassLoader(
            "application", new URL[] {jar.toUri().toURL()}, Application.class.getClassLoader());
    try {
      List<ServiceLoader.Provider<Application>> found =
          ServiceLoader.load(Application.class, loader).stream().toList();
      if (found.size() != 1) {
        throw new IOException(
            "%s must name exactly one class in META-INF/services/%s, but names %d"
                .formatted(jar, Application.class.getName(), found.size()));
      }
      return found.getFirst().get();
    } catch (ServiceConfigurationError | LinkageError broken) {
      throw new IOException("cannot load the application in " + jar + ": " + broken, broken);
    }
  }
}
