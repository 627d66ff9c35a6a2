package dev.holdfast.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.guard.ContextLoader;
import java.lang.invoke.MethodHandles;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class JdkDefaultsTest {
  private static final String PLAIN = "1 January 18:00 1,234.5 TITLE Default DIRECT";
  private static final String OWN = "2 Ocak 03:00 1.234,5 T\u0130TLE TLS HTTP";

  @Test
  void theJdksCodeWorksForEachLoadWithTheDefaultsThatItWouldHaveAlone(@TempDir Path folder)
      throws Exception {
    Process node =
        ApplicationLoaderTest.java(
                Node.class,
                ApplicationLoaderTest.agentIn(folder),
                "-Duser.timezone=UTC",
                "-Duser.language=en",
                "-Duser.country=US",
                "-Dstdout.encoding=UTF-8")
            .start();

    assertThat(node.inputReader(UTF_8).lines())
        .containsExactly(
            "a later load: " + PLAIN,
            "in the JDK's pool: " + PLAIN,
            "the one that set them: " + OWN,
            "beside one that has the JDK choose its zone: " + OWN,
            "the node afterwards: " + PLAIN);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void andWithItsOwnProperties(@TempDir Path folder) throws Exception {
    Process node =
        ApplicationLoaderTest.java(NodeWithAProperty.class, ApplicationLoaderTest.agentIn(folder))
            .start();

    assertThat(node.inputReader(UTF_8).readLine()).as("the known bug is gone").endsWith("HTTP");
    Assumptions.abort("known bug: journal/bugs/a-deploy-dropped-a-jars-defaults.md");
  }

  public static final class NodeWithAProperty {
    private NodeWithAProperty() {}

    static void main() throws Exception {
      Node.run(Node.load(), SetsAProperty.class);
      System.out.println(Node.run(Node.load(), Shows.class));
    }
  }

  public static final class SetsAProperty implements Callable<String> {
    @Override
    public String call() {
      System.setProperty("http.proxyHost", "proxy.invalid");
      return "";
    }
  }

  public static final class Node {
    private Node() {}

    static void main() throws Exception {
      ApplicationLoader first = load();
      run(first, Sets.class);
      ApplicationLoader second = load();
      System.out.println("a later load: " + run(second, Shows.class));
      System.out.println("in the JDK's pool: " + run(second, ShowsInAPool.class));
      System.out.println("the one that set them: " + run(first, Shows.class));
      run(second, Resets.class);
      System.out.println("beside one that has the JDK choose its zone: " + run(first, Shows.class));
      second.holdings().release();
      first.holdings().release();
      System.out.println("the node afterwards: " + new Shows().call());
    }

    private static ApplicationLoader load() {
      return ApplicationLoaderTest.loader(
          Node.class.getProtectionDomain().getCodeSource().getLocation(),
          JdkDefaultsTest.class.getName());
    }

    private static Object run(ApplicationLoader load, Class<? extends Callable<String>> code)
        throws Exception {
      try (var _ = ContextLoader.enter(load)) {
        return ((Callable<?>) load.loadClass(code.getName()).getConstructor().newInstance()).call();
      }
    }
  }

  public static final class Sets implements Callable<String> {
    @Override
    public String call() throws Exception {
      TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
      Locale.setDefault(Locale.forLanguageTag("tr-TR"));
      ProxySelector.setDefault(ProxySelector.of(InetSocketAddress.createUnresolved("proxy", 1)));
      var tls = SSLContext.getInstance("TLS");
      tls.init(null, null, null);
      SSLContext.setDefault(tls);
      return "";
    }
  }

  public static final class Resets implements Callable<String> {
    @Override
    public String call() {
      TimeZone.setDefault(null);
      return "";
    }
  }

  /** It leaves all reading of defaults to the JDK. */
  public static final class Shows implements Callable<String> {
    @Override
    @SuppressWarnings({"JavaTimeDefaultTimeZone", "StringCaseLocaleUsage", "DefaultLocale"})
    public String call() {
      var evening = Instant.parse("2030-01-01T18:00:00Z");
      try (var client = HttpClient.newHttpClient()) {
        return String.join(
            " ",
            DateTimeFormatter.ofPattern("d MMMM HH:mm")
                .format(evening.atZone(Clock.systemDefaultZone().getZone())),
            "%,.1f".formatted(1234.5),
            "title".toUpperCase(),
            client.sslContext().getProtocol(),
            proxyOfTheJdk().select(URI.create("http://shop.invalid")).getFirst().type().name());
      }
    }

    /** A handle is not rewritten, so it asks as the JDK's own code does. */
    private static ProxySelector proxyOfTheJdk() {
      try {
        return (ProxySelector)
            MethodHandles.publicLookup()
                .unreflect(ProxySelector.class.getMethod("getDefault"))
                .invoke();
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static final class ShowsInAPool implements Callable<String> {
    @Override
    public String call() throws Exception {
      var shown = new CompletableFuture<String>();
      ForkJoinPool.commonPool().execute(() -> shown.complete(new Shows().call()));
      return shown.get();
    }
  }
}
