package dev.holdfast.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.jar.JarFile;

/** Reads jars through the files that the JDK keeps open, which outlast the loss of their names. */
public final class OpenJars {
  private OpenJars() {}

  /** Opens a part of a class path now, unless it is a folder. */
  public static void keep(URL part) throws IOException {
    if (!part.getPath().endsWith("/")) {
      var _ = open(part);
    }
  }

  /** Closes one that has been kept, whose classes nobody needs any more. */
  public static void release(URL part) throws IOException {
    if (!part.getPath().endsWith("/")) {
      open(part).close();
    }
  }

  private static JarFile open(URL jar) throws IOException {
    return ((JarURLConnection) URI.create("jar:" + jar + "!/").toURL().openConnection())
        .getJarFile();
  }

  /**
   * Returns the same address, for a reader that turns caches off, as {@code ServiceLoader} does.
   */
  static URL alwaysCached(URL resource) throws IOException {
    if (!resource.getProtocol().equals("jar")) {
      return resource;
    }
    return URL.of(
        URI.create(resource.toString()),
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL address) {
            return new URLConnection(address) {
              @Override
              public void connect() {
                connected = true;
              }

              @Override
              public InputStream getInputStream() throws IOException {
                return resource.openStream();
              }
            };
          }
        });
  }
}
