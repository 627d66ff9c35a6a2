package dev.holdfast.sandbox;

import dev.holdfast.host.log.Halt;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.sql.Driver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads an application's classes and its libraries' with {@link CancellationPoints} in their loops
 * and before their arrays, because Java has no other way to stop a thread. This contains mistakes.
 * It is no sandbox: native code and a class loader of the application's own get past it.
 *
 * <p>Code that is stopped may leave anything that these classes can reach half changed. So it first
 * waits here until the {@link Reloader} has retired this loader, and put another in its place.
 */
public final class ApplicationLoader extends URLClassLoader {
  private static final Logger log = LoggerFactory.getLogger(ApplicationLoader.class);

  static {
    registerAsParallelCapable();
  }

  private static final String NAME = "application";

  /** Waits of a second are counted, so that a pause of the whole process uses up only one. */
  private static final int WAITS_FOR_RETIREMENT_MAX = 60;

  private static final AtomicInteger RETIREMENTS = new AtomicInteger();

  /** All loads share it, so that each jar is opened once. */
  private final URLClassLoader files;

  private final CountDownLatch stopWanted = new CountDownLatch(1);
  private final CountDownLatch retired;
  private final Holdings holdings = new Holdings();
  private final NativeCopies natives = new NativeCopies(holdings);
  private final StartedWork started = new StartedWork();
  private final OwnProperties properties = new OwnProperties(this);
  private final AtomicBoolean hasDrivers = new AtomicBoolean();

  /** The call of the authenticator that has overflowed its stack here, or this if several have. */
  private volatile @Nullable Object spoiler;

  private volatile boolean isBanished;

  /** Reads only these jars and folders, whatever else their manifests name. */
  public ApplicationLoader(List<URL> classPath, ClassLoader parent) {
    this(new URLClassLoader(classPath.toArray(URL[]::new), null), parent, true);
  }

  private ApplicationLoader(URLClassLoader files, ClassLoader parent, boolean needsSuccessor) {
    super(NAME, files.getURLs(), parent);
    this.files = files;
    retired = needsSuccessor ? new CountDownLatch(1) : stopWanted;
  }

  /** Returns how many loads have ceased to serve in this process. */
  public static int retirements() {
    return RETIREMENTS.get();
  }

  /** The JDK looks for the JDBC drivers that jars name only once in a process. */
  public void registerDrivers() {
    if (findResource("META-INF/services/" + Driver.class.getName()) == null) {
      return;
    }
    try {
      ServiceLoader.load(Driver.class, this).stream()
          .filter(it -> it.type().getClassLoader() == this)
          .forEach(ServiceLoader.Provider::get);
    } catch (ServiceConfigurationError | LinkageError e) {
      // The JDK passes over such a driver too.
      log.warn("A JDBC driver that the application's jars name does not load", e);
    }
  }

  Holdings holdings() {
    return holdings;
  }

  StartedWork started() {
    return started;
  }

  OwnProperties properties() {
    return properties;
  }

  NativeCopies natives() {
    return natives;
  }

  @Override
  protected @Nullable String findLibrary(String name) {
    return natives.named(name);
  }

  private void sweepDrivers() {
    String name = DriverSweep.class.getName();
    try (InputStream in = DriverSweep.class.getResourceAsStream("DriverSweep.class")) {
      byte[] code = Objects.requireNonNull(in).readAllBytes();
      ((Runnable) defineClass(name, code, 0, code.length).getConstructor().newInstance()).run();
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns a loader of the same code that has loaded nothing yet. */
  ApplicationLoader successor() {
    return new ApplicationLoader(files, getParent(), true);
  }

  /** The same for a {@link SideLoad}. Nothing need replace that, so to ask is to retire it. */
  ApplicationLoader sibling() {
    return new ApplicationLoader(files, getParent(), false);
  }

  /** Returns whether some code of this loader's waits to be stopped, or comes to within a time. */
  boolean awaitStop(Duration patience) throws InterruptedException {
    return stopWanted.await(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Has the node let go of what it has made of classes that served until now. */
  static void countRetirement() {
    RETIREMENTS.incrementAndGet();
  }

  /** Declares that nothing which these classes compute from now on is used. */
  void retire() {
    retired.countDown();
  }

  /** Whether some of its code waits to be stopped, or may have left something half changed. */
  boolean isInDoubt() {
    return stopWanted.getCount() == 0 || isSpoiled();
  }

  /**
   * For a load that is discarded, and has been closed: ends the threads that it has started, at
   * their next checkpoint or wait. They have inherited this as their context class loader.
   */
  void banish() {
    isBanished = true;
    started.endAll();
    Thread.getAllStackTraces()
        .forEach((thread, frames) -> {
          if (thread.getContextClassLoader() == this
              && Stream.of(frames).anyMatch(it -> NAME.equals(it.getClassLoaderName()))) {
            thread.interrupt();
          }
        });
  }

  boolean isBanished() {
    return isBanished;
  }

  boolean isRetired() {
    return retired.getCount() == 0;
  }

  /** Notes that a call of the authenticator has overflowed its stack in these classes. */
  void spoil(Object call) {
    synchronized (files) {
      spoiler = spoiler == null || spoiler == call ? call : this;
    }
  }

  boolean isSpoiled() {
    return spoiler != null;
  }

  /** Whether a call's result may be used. One that catches its own overflow answers for that. */
  boolean isSoundFor(Object call) {
    Object culprit = spoiler;
    return culprit == call || (culprit == null && !isRetired());
  }

  void askForRetirement() {
    stopWanted.countDown();
  }

  /** Asks for a reload, and waits for it. If none can be had, only a restart ends the caller. */
  void awaitRetirement() {
    askForRetirement();
    for (int waits = 0; !isRetired(); ) {
      try {
        if (!retired.await(1, TimeUnit.SECONDS) && ++waits == WAITS_FOR_RETIREMENT_MAX) {
          haltProcess(new IllegalStateException("this code waits to be stopped"));
        }
      } catch (InterruptedException _) {
        // The interrupt was meant to end the code, which the throw after this wait does.
      }
    }
  }

  /**
   * A rehearsal's thread would confine the halt, but it shares these classes with the real node.
   */
  private static void haltProcess(Exception where) {
    Thread.ofPlatform()
        .inheritInheritableThreadLocals(false)
        .start(() -> Halt.because("the application could not be reloaded for a minute", where));
  }

  @Override
  public @Nullable URL findResource(String name) {
    try {
      Enumeration<URL> found = findResources(name);
      return found.hasMoreElements() ? found.nextElement() : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    boolean listsServices = name.startsWith("META-INF/services/") && !name.endsWith("/");
    var found = new ArrayList<URL>();
    for (URL resource : Collections.list(files.findResources(name))) {
      if (isOnClassPath(resource)) {
        found.add(listsServices ? OpenJars.alwaysCached(resource) : resource);
      }
    }
    return Collections.enumeration(found);
  }

  private boolean isOnClassPath(URL resource) {
    String address = resource.toString();
    return Stream.of(getURLs())
        .map(URL::toString)
        .anyMatch(it -> address.startsWith(it.endsWith("/") ? it : "jar:" + it + "!/"));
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
        rewritten = withCheckpoints(name, in.readAllBytes());
      }
      CodeSource source =
          connection instanceof JarURLConnection jar
              ? enter(jar, name)
              : new CodeSource(folderOf(file, name), (CodeSigner[]) null);
      Class<?> defined = defineClass(name, rewritten, 0, rewritten.length, source);
      if (Driver.class.isAssignableFrom(defined) && hasDrivers.compareAndSet(false, true)) {
        holdings.add(Driver.class, this::sweepDrivers);
      }
      return defined;
    } catch (IOException | URISyntaxException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] withCheckpoints(String name, byte[] original) {
    try {
      return new Rewriter(original).rewritten();
    } catch (IllegalArgumentException e) {
      log.warn("{} is loaded without checkpoints, so its loops cannot be stopped", name, e);
      return original;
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
