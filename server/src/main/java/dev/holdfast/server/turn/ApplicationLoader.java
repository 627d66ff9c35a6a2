package dev.holdfast.server.turn;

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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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

  private final Map<String, Set<String>> fragileMethodsByClass = new ConcurrentHashMap<>();
  private final Map<String, Set<String>> refillingMethodsByClass = new ConcurrentHashMap<>();

  public ApplicationLoader(URL jar, ClassLoader parent) {
    super("application", new URL[] {jar}, parent);
  }

  /** Returns whether a frame's method may hold a lock, or be refilling a static field. */
  static boolean isFragile(StackFrame frame) {
    return isAmong(frame, loader -> loader.fragileMethodsByClass);
  }

  /** Returns whether a frame's method may be refilling an object's field. */
  static boolean isRefilling(StackFrame frame) {
    return isAmong(frame, loader -> loader.refillingMethodsByClass);
  }

  private static boolean isAmong(
      StackFrame frame, Function<ApplicationLoader, Map<String, Set<String>>> methodsByClass) {
    return frame.getDeclaringClass().getClassLoader() instanceof ApplicationLoader loader
        && methodsByClass
            .apply(loader)
            .getOrDefault(frame.getClassName(), Set.of())
            .contains(frame.getMethodName() + frame.getDescriptor());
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
        var rewriter = new Rewriter(in.readAllBytes());
        fragileMethodsByClass.put(name, rewriter.fragileMethods());
        refillingMethodsByClass.put(name, rewriter.refillingMethods());
        rewritten = rewriter.rewritten();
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
