package dev.holdfast.server.turn;

import dev.holdfast.server.turn.FragileMethods.Throw;
import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads an application's classes and its libraries' with {@link Checkpoints} in their loops and
 * before their arrays, because Java has no other way to stop a thread. This contains mistakes. It
 * is no sandbox: native code and a class loader of the application's own get past it.
 */
public final class ApplicationLoader extends URLClassLoader {
  private static final Logger log = LoggerFactory.getLogger(ApplicationLoader.class);

  static {
    registerAsParallelCapable();
  }

  private final Map<String, FragileMethods> fragileMethodsByClass = new ConcurrentHashMap<>();

  public ApplicationLoader(URL jar, ClassLoader parent) {
    super("application", new URL[] {jar}, parent);
  }

  static boolean hasLoaded(StackFrame frame) {
    return frame.getDeclaringClass().getClassLoader() instanceof ApplicationLoader;
  }

  /**
   * Returns whether a frame's method must be spared such a throw.
   *
   * @param shared whether the objects that it works on outlive a throw
   */
  static boolean isFragile(StackFrame frame, Throw kind, boolean shared) {
    FragileMethods methods =
        frame.getDeclaringClass().getClassLoader() instanceof ApplicationLoader loader
            ? loader.fragileMethodsByClass.get(frame.getClassName())
            : null;
    if (methods != null) {
      return methods.includes(frame, kind, shared);
    }
    // Holdfast's own code expects any throw from an application's.
    boolean ours = !hasLoaded(frame) && frame.getClassName().startsWith("dev.holdfast.");
    return !ours && FragileMethods.includesUnchanged(frame, kind);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL file = findResource(name.replace('.', '/') + ".class");
    if (file == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      URLConnection connection = file.openConnection();
      byte[] rewritten;
      try (InputStream in = connection.getInputStream()) {
        byte[] original = in.readAllBytes();
        rewritten = new Rewriter(original).rewritten();
        fragileMethodsByClass.put(name, FragileMethods.of(original));
      } catch (IllegalArgumentException e) {
        log.warn("{} is loaded without checkpoints, so its loops cannot be stopped", name, e);
        return super.findClass(name);
      }
      CodeSource source =
          connection instanceof JarURLConnection jar
              ? enter(jar, name)
              : new CodeSource(folderOf(file, name), (CodeSigner[]) null);
      return defineClass(name, rewritten, 0, rewritten.length, source);
    } catch (IOException | URISyntaxException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Libraries read their own version from their package, and some check their signers. */
  private CodeSource enter(JarURLConnection jar, String className) throws IOException {
    String packageName = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    Manifest manifest = getDefinedPackage(packageName) == null ? jar.getManifest() : null;
    if (manifest != null && !packageName.isEmpty()) {
      try {
        definePackage(packageName, manifest, jar.getJarFileURL());
      } catch (IllegalArgumentException _) {
        // Another thread has just defined it.
      }
    }
    return new CodeSource(jar.getJarFileURL(), jar.getJarEntry().getCodeSigners());
  }

  private static URL folderOf(URL file, String className) throws IOException, URISyntaxException {
    int depth = (int) className.chars().filter(it -> it == '.').count();
    return file.toURI().resolve("./" + "../".repeat(depth)).toURL();
  }
}
