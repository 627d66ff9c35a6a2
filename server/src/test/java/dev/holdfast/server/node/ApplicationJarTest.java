package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationJarTest {
  private static final String SOURCE =
      """
      import dev.holdfast.api.*;
      public class NAME implements Application {
        public NAME() { lookUp(); }
        public void define(Definition app) { lookUp(); app.type("order", self -> lookUp()); }
        static Object lookUp() {
          return java.util.ServiceLoader.load(Runnable.class).findFirst().orElseThrow();
        }
        public static class Tax implements Runnable { public void run() {} }
        static class Unused {}
      }
      """;

  private @TempDir Path folder;

  @Test
  void aJarThatIsCopiedOverTheRunningOneChangesNothing() throws Exception {
    Path jar = jarOf("Old");
    try (var copy = ApplicationJar.copyOf(jar);
        var loaded = copy.load(Map.of())) {
      Files.write(jar, Files.readAllBytes(jarOf("Successor")));

      ClassLoader loader = loaded.appDefinition().classLoader();
      assertThat(loader.loadClass("Old$Unused").getClassLoader()).isSameAs(loader);
      assertThat(ServiceLoader.load(Runnable.class, loader).stream().map(it -> it.type().getName()))
          .containsExactly("Old$Tax");
    }
  }

  @Test
  void anApplicationFindsItsOwnServicesWhileItDeclaresItself() throws IOException {
    assertThat(ApplicationJar.declarations(jarOf("Shop"), Map.of()).unfinishedTypes()).isEmpty();
  }

  @Test
  void servicesAreFoundAfterTheTemporaryFolderIsEmptied() throws Exception {
    try (var copy = ApplicationJar.copyOf(jarOf("Shop"));
        var loaded = copy.load(Map.of())) {
      var loader = (URLClassLoader) loaded.appDefinition().classLoader();
      Files.delete(Path.of(loader.getURLs()[0].toURI()));

      assertThat(
              ServiceLoader.load(Runnable.class, loader)
                  .findFirst()
                  .orElseThrow()
                  .getClass()
                  .getName())
          .isEqualTo("Shop$Tax");
    }
  }

  @Test
  void theThreadsOfAJarThatIsRefusedEnd() throws IOException {
    String starts =
        """
        new Thread(() -> { while (true) Thread.onSpinWait(); }, "stray").start();
        new Thread(() -> { while (true) try { Thread.sleep(1L << 40); } catch (Throwable e) {} }, "stray").start();
        java.util.concurrent.Executors.newSingleThreadScheduledExecutor(it -> new Thread(it, "stray"))
            .scheduleAtFixedRate(System::nanoTime, 0, 1, java.util.concurrent.TimeUnit.SECONDS);
        new java.util.Timer("stray").schedule(new java.util.TimerTask() { public void run() {} }, 0, 50);
        new java.util.Timer("stray");
        new java.util.concurrent.ScheduledThreadPoolExecutor(1, it -> new Thread(it, "stray")).prestartCoreThread();
        new java.util.concurrent.ThreadPoolExecutor(1, 1, app == null ? 1 : 2, java.util.concurrent.TimeUnit.DAYS,
            new java.util.concurrent.LinkedBlockingQueue<>(), it -> new Thread(it, "stray")) {}.prestartCoreThread();
        if (true) throw new IllegalStateException("no licence");
        """;
    Path jar = jarOf("Shop", SOURCE.replace("app.type(", starts + "app.type("));

    assertThatThrownBy(() -> ApplicationJar.declarations(jar, Map.of())).hasMessage("no licence");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(it -> it.getName().equals("stray")));
  }

  @Test
  void aMissingLibraryIsRefusedOnlyIfTheApplicationLacksAClass() throws IOException {
    Path jar = jarOf("Shop", SOURCE.replace("app.type(", "new Tax().run(); app.type("));
    try (var contents = FileSystems.newFileSystem(jar)) {
      Files.writeString(contents.getPath("META-INF/MANIFEST.MF"), "Class-Path: lib/tax.jar\n");
    }
    assertThat(MissingLibraries.check(jar).orElseThrow()).contains("lib/tax.jar");

    try (var contents = FileSystems.newFileSystem(jar)) {
      Files.delete(contents.getPath("Shop$Tax.class"));
    }

    assertThatThrownBy(() -> MissingLibraries.check(jar))
        .hasMessageContainingAll("not whole", "lib/tax.jar", "Shop$Tax");
  }

  private Path jarOf(String name) throws IOException {
    return jarOf(name, SOURCE);
  }

  private Path jarOf(String name, String code) throws IOException {
    Path root = folder.resolve(name);
    Path services = Files.createDirectories(root.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), name);
    Files.writeString(services.resolve(Runnable.class.getName()), name + "$Tax");
    Path source = Files.writeString(root.resolve(name + ".java"), code.replace("NAME", name));
    Path jar = folder.resolve(name + ".jar");
    run("javac", "-cp", System.getProperty("java.class.path"), source.toString());
    run("jar", "cf", jar.toString(), "-C", root.toString(), ".");
    return jar;
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
