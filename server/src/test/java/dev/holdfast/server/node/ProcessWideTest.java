package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Application;
import dev.holdfast.runtime.guard.ContextLoader;
import dev.holdfast.sandbox.Reloader;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.sql.Driver;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.spi.ToolProvider;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each load registers what the JDK keeps for a whole process, as libraries usually do. */
class ProcessWideTest {
  private static final String SOURCE =
      """
      import dev.holdfast.api.*;
      import java.lang.management.ManagementFactory;
      import java.security.*;
      import java.sql.*;
      import java.util.*;
      import java.util.logging.*;
      import javax.management.*;
      public class Shop implements Application, java.util.concurrent.Callable<String> {
        static String name;
        public static class Seals extends Provider {
          Seals() { super("Seals", "1", ""); put("MessageDigest.SEAL", "Shop$Seal"); }
        }
        public static class Seal extends MessageDigestSpi {
          protected void engineUpdate(byte b) {}
          protected void engineUpdate(byte[] b, int from, int length) {}
          protected byte[] engineDigest() { return name.getBytes(); }
          protected void engineReset() {}
        }
        public static class Rates implements Driver {
          static {
            try { DriverManager.registerDriver(new Rates()); }
            catch (SQLException e) { throw new Error(e); }
          }
          public Connection connect(String url, Properties info) { return null; }
          public boolean acceptsURL(String url) { return url.startsWith("jdbc:rates:"); }
          public DriverPropertyInfo[] getPropertyInfo(String url, Properties info) { return null; }
          public int getMajorVersion() { return 1; }
          public int getMinorVersion() { return 0; }
          public boolean jdbcCompliant() { return false; }
          public Logger getParentLogger() { return null; }
          public String toString() { return name; }
        }
        public interface StatsMBean { String getName(); }
        public static class Stats implements StatsMBean { public String getName() { return name; } }
        public void define(Definition app) {
          name = app.setting("name").orElseThrow();
          if (Security.getProvider("Seals") == null) Security.addProvider(new Seals());
          Runtime.getRuntime().addShutdownHook(new Thread(() -> Logger.getGlobal().setLevel(Level.ALL)));
          Logger.getLogger("").addHandler(new StreamHandler() {});
          java.net.CookieHandler.setDefault(new java.net.CookieManager() {});
          try {
            DriverManager.getDriver("jdbc:rates:eur");
            ManagementFactory.getPlatformMBeanServer()
                .registerMBean(new Stats(), new ObjectName("shop:type=Stats"));
          } catch (Exception e) { throw new Error(e); }
          app.setting("library").ifPresent(file -> System.load(file));
        }
        public String call() throws Exception {
          return new String(MessageDigest.getInstance("SEAL").digest())
              + " " + DriverManager.getDriver("jdbc:rates:eur")
              + " " + ManagementFactory.getPlatformMBeanServer()
                  .getAttribute(new ObjectName("shop:type=Stats"), "Name");
        }
      }
      """;

  private @TempDir Path folder;

  @Test
  void eachLoadHasItsOwnAndTakesThemWithIt() throws Exception {
    try (ApplicationJar jar = compile()) {
      try (Reloader node = jar.load(Map.of("name", "a"))) {
        assertThat(namesSeenBy(node)).isEqualTo("a a a");

        Reloader refused = jar.load(Map.of("name", "b"));
        assertThat(namesSeenBy(node)).startsWith("a a");
        assertThat(namesSeenBy(refused)).isEqualTo("b b b");
        WeakReference<ClassLoader> gone =
            new WeakReference<>(refused.appDefinition().classLoader());
        refused.discard();
        refused = null;
        awaitCollection(gone);
        assertThat(namesSeenBy(node)).isEqualTo("a a a");
        assertThat(Logger.getGlobal().getLevel()).isNull();

        for (int i = 0; i < 3; i++) {
          gone = new WeakReference<>(node.appDefinition().classLoader());
          node.switchTo(jar.load(node.settings()));
          node.forgetWayBack();
          awaitCollection(gone);
          assertThat(namesSeenBy(node)).isEqualTo("a a a");
        }
      }
      awaitEnd();
    }
  }

  @Test
  void aNativeLibraryIsLoadedByOneLoadAfterAnother() throws Exception {
    String name = System.mapLibraryName("syslookup");
    Path library = Path.of(System.getProperty("java.home"), "lib", name);
    var settings =
        Map.of("name", "a", "library", Files.copy(library, folder.resolve(name)).toString());

    try (ApplicationJar jar = compile()) {
      try (Reloader _ = jar.load(settings);
          Reloader next = jar.load(settings)) {
        assertThat(namesSeenBy(next)).isEqualTo("a a a");
      }
      awaitEnd();
    }
  }

  @Test
  void aProviderThatWasAddedByReflectionGoesWithItsLoadToo() throws Exception {
    String reflects =
        "try { Security.class.getMethod(\"addProvider\", Provider.class).invoke(null, new Seals());"
            + " } catch (Exception e) { throw new Error(e); }";
    try (ApplicationJar jar =
        compile(SOURCE.replace("Security.addProvider(new Seals());", reflects))) {
      jar.load(Map.of("name", "a")).discard();
      awaitEnd();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.setProperty(\"rate\", name);",
        "if (System.getProperty(\"rate\") == null) System.setProperty(\"rate\", name);",
        "Map.of(\"rate\", name).forEach(System::setProperty);",
        "System.getProperties().put(\"rate\", name);",
        "System.getProperties().putIfAbsent(\"rate\", name);",
        "System.getProperties().putAll(Map.of(\"rate\", name));",
        "var all = System.getProperties(); System.setProperty(\"rate\", \"\");"
            + " all.merge(\"rate\", name, (x, y) -> name); System.setProperties(all);",
        "var all = new Properties(System.getProperties()); all.put(\"rate\", name);"
            + " System.setProperties(all);"
      })
  void soDoesASystemPropertyAndEachLoadReadsItsOwn(String sets) throws Exception {
    String code =
        SOURCE
            .replace("app.setting(\"library\")", sets + " app.setting(\"library\")")
            .replace("return new String(", "return System.getProperty(\"rate\") + new String(");
    try (ApplicationJar jar = compile(code)) {
      try (Reloader node = jar.load(Map.of("name", "a"))) {
        Reloader refused = jar.load(Map.of("name", "b"));
        assertThat(namesSeenBy(node)).startsWith("aa");
        assertThat(namesSeenBy(refused)).startsWith("bb");

        refused.discard();

        await().atMost(Duration.ofMinutes(1)).until(() -> "a".equals(System.getProperty("rate")));
      }
      awaitEnd();
      await().atMost(Duration.ofMinutes(1)).until(() -> System.getProperty("rate") == null);
    }
  }

  @Test
  void soDoTheDefaultsOfTls() throws Exception {
    SSLContext context = SSLContext.getDefault();
    HostnameVerifier names = HttpsURLConnection.getDefaultHostnameVerifier();
    String trustsAll =
        """
        var tls = javax.net.ssl.SSLContext.getInstance("TLS");
        tls.init(null, null, null);
        javax.net.ssl.SSLContext.setDefault(tls);
        javax.net.ssl.HttpsURLConnection.setDefaultHostnameVerifier((_, _) -> true);
        DriverManager.getDriver("jdbc:rates:eur");
        """;
    try (ApplicationJar jar =
        compile(SOURCE.replace("DriverManager.getDriver(\"jdbc:rates:eur\");", trustsAll))) {
      Reloader refused = jar.load(Map.of("name", "a"));
      assertThat(SSLContext.getDefault()).isNotSameAs(context);

      refused.discard();
      awaitEnd();
    }
    assertThat(SSLContext.getDefault()).isSameAs(context);
    assertThat(HttpsURLConnection.getDefaultHostnameVerifier()).isSameAs(names);
  }

  @Test
  void soDoesAPropertyThatWasPutIntoTheJdksOwnTable() throws Exception {
    String puts =
        """
        System.getProperties().put("rate", name);
        System.getProperties().put("shop", this);
        ((Properties) System.getProperties().clone()).clear();
        if (System.getProperties().get("shop") != this) throw new Error();
        """;
    try (ApplicationJar jar = compileWith(puts)) {
      Reloader refused = jar.load(Map.of("name", "a"));
      assertThat(System.getProperty("rate")).isEqualTo("a");
      WeakReference<ClassLoader> gone = new WeakReference<>(refused.appDefinition().classLoader());

      refused.discard();
      refused = null;
      awaitCollection(gone);
    }
    assertThat(System.getProperties()).doesNotContainKeys("rate", "shop");
  }

  @Test
  void aLoadKeepsWhatItChangesThroughViewsOrInATableOfItsOwn() throws Exception {
    String changes =
        """
        System.setProperty("shop.gone", "1");
        System.setProperty("shop.rate", "1");
        System.getProperties().keySet().removeIf("shop.gone"::equals);
        for (var it : System.getProperties().entrySet())
          if (it.getKey().equals("shop.rate")) it.setValue("2");
        var table = new Properties();
        table.putAll(System.getProperties());
        System.setProperties(table);
        table.put("shop.late", "3");
        System.setProperty("shop.set", "4");
        String seen = System.getProperty("shop.gone") + System.getProperty("shop.rate")
            + System.getProperty("shop.late") + table.get("shop.set");
        if (!seen.equals("null234")) throw new Error(seen);
        """;
    try (ApplicationJar jar = compileWith(changes)) {
      try (var _ = jar.load(Map.of("name", "a"))) {
        assertThat(System.getProperty("shop.rate")).isEqualTo("2");
      }
      awaitEnd();
    }
    assertThat(System.getProperties()).doesNotContainKeys("shop.rate", "shop.late", "shop.set");
  }

  @Test
  void soDoesASecurityProperty() throws Exception {
    String before = Security.getProperty("keystore.type");
    String sets =
        """
        Security.setProperty("keystore.type", name);
        if (Security.getProperty("shop.seal") != null) throw new Error("another load's");
        Security.setProperty("shop.seal", name);
        """;
    try (ApplicationJar jar = compileWith(sets)) {
      try (var _ = jar.load(Map.of("name", "a"))) {
        jar.load(Map.of("name", "b")).discard();

        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> Security.getProperty("keystore.type").equals("a"));
      }
      awaitEnd();
    }
    assertThat(Security.getProperty("keystore.type")).isEqualTo(before);
    assertThat(Security.getProperty("shop.seal")).isEmpty();
  }

  @Test
  void aLoadThatSetsDefaultsOnlyIfTheyDifferKeepsThemWhenOthersEnd() throws Exception {
    String sets =
        """
        if (!java.time.ZoneId.systemDefault().getId().equals("Asia/Tokyo")
            && !TimeZone.getDefault().getID().equals("Asia/Tokyo"))
          TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        if (!Locale.getDefault(Locale.Category.FORMAT).equals(Locale.GERMANY))
          Locale.setDefault(Locale.Category.FORMAT, Locale.GERMANY);
        if (java.net.Authenticator.getDefault() == null)
          java.net.Authenticator.setDefault(new java.net.Authenticator() {});
        if (!System.getProperties().containsKey("fee") && Integer.getInteger("fee", 0) == 0
            && Long.getLong("fee") == null && !Boolean.getBoolean("fee"))
          System.setProperty("fee", "5");
        """;
    Supplier<List<Object>> shown =
        () ->
            List.of(
                TimeZone.getDefault().getID(),
                Locale.getDefault(Locale.Category.FORMAT),
                Authenticator.getDefault() != null,
                System.getProperty("fee", "0"));
    List<Object> before = shown.get();
    try (ApplicationJar jar = compileWith(sets)) {
      try (Reloader node = jar.load(Map.of("name", "a"))) {
        WeakReference<ClassLoader> gone = new WeakReference<>(node.appDefinition().classLoader());
        node.switchTo(jar.load(node.settings()));
        node.forgetWayBack();
        awaitCollection(gone);
        Reloader refused = jar.load(Map.of("name", "b"));
        gone = new WeakReference<>(refused.appDefinition().classLoader());
        refused.discard();
        refused = null;
        awaitCollection(gone);

        assertThat(shown.get()).containsExactly("Asia/Tokyo", Locale.GERMANY, true, "5");
      }
      awaitEnd();
    }
    assertThat(shown.get()).isEqualTo(before);
  }

  /** Expected to fail. */
  @Test
  void soDoesOneThatAClassOfItsOwnLoaderSet() throws Exception {
    String sets =
        """
        class Plugin { static { System.setProperty("plugin", "on"); } }
        var files = ((java.net.URLClassLoader) getClass().getClassLoader()).getURLs();
        try (var own = new java.net.URLClassLoader(files, null)) {
          Class.forName(Plugin.class.getName(), true, own);
        } catch (Exception e) { throw new Error(e); }
        """;
    try (ApplicationJar jar = compileWith(sets)) {
      jar.load(Map.of("name", "a")).discard();
      awaitEnd();
    }

    assertThat(System.clearProperty("plugin")).as("the known bug is gone").isEqualTo("on");
    Assumptions.abort("known bug: journal/bugs/the-jdk-kept-what-a-load-registered.md");
  }

  private ApplicationJar compileWith(String statements) throws IOException {
    String last = "app.setting(\"library\")";
    return compile(SOURCE.replace(last, statements + last));
  }

  private static void awaitEnd() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Security.getProvider("Seals") == null && CookieHandler.getDefault() == null);
  }

  private static void awaitCollection(WeakReference<ClassLoader> load) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          System.gc();
          return load.refersTo(null);
        });
  }

  private static String namesSeenBy(Reloader load) throws Exception {
    ClassLoader loader = load.appDefinition().classLoader();
    try (var _ = ContextLoader.enter(loader)) {
      return (String)
          ((Callable<?>) loader.loadClass("Shop").getConstructor().newInstance()).call();
    }
  }

  private ApplicationJar compile() throws IOException {
    return compile(SOURCE);
  }

  private ApplicationJar compile(String code) throws IOException {
    Path root = folder.resolve("app");
    Path services = Files.createDirectories(root.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), "Shop");
    Files.writeString(services.resolve(Driver.class.getName()), "Shop$Rates");
    String source = Files.writeString(root.resolve("Shop.java"), code).toString();
    String classPath = System.getProperty("java.class.path");
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, "-cp", classPath, source))
        .isZero();
    return ApplicationJar.copyOf(root);
  }
}
