package dev.holdfast.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK reads its resolver's settings once, so the look-ups run in a process of their own. */
class NameCacheTest {
  private static final Duration LONGER_THAN_THE_CACHE = Duration.ofMillis(1100);

  @ParameterizedTest
  @ValueSource(strings = {"-Dno.agent", "-Dcom.sun.management.jmxremote"})
  void aNameIsFollowedAsItAppearsMovesAndFails(String agent, @TempDir Path folder)
      throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                agent,
                "--add-opens=java.base/sun.net=ALL-UNNAMED",
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                NameCacheTest.class.getName())
            .start();

    assertThat(child.inputReader(UTF_8).readAllLines())
        .containsExactly("unknown", "127.0.1.1", "127.0.1.2", "127.0.1.2");
  }

  @Test
  void aServicesNameIsFollowedThoughAnAgentHasFixedTheJdksCache(@TempDir Path folder)
      throws Exception {
    Path services = Files.createDirectories(folder.resolve("META-INF/services"));
    Files.writeString(
        services.resolve(InetAddressResolverProvider.class.getName()), EarlyLookUp.class.getName());
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                folder + File.pathSeparator + System.getProperty("java.class.path"),
                EarlyLookUp.class.getName())
            .start();

    assertThat(child.inputReader(UTF_8).readAllLines())
        .containsExactly("127.0.1.1", "the JDK has 127.0.1.1", "127.0.1.2");
  }

  /** Stands in for the system's name server, and like JMX's agent looks a name up too early. */
  public static final class EarlyLookUp extends InetAddressResolverProvider
      implements InetAddressResolver {
    private static volatile String address = "127.0.1.1";

    static void main() throws Exception {
      var _ = InetAddress.getByName("bank.test");
      NameCache.shorten();
      System.out.println(NameCache.current("bank.test")[0].getHostAddress());
      address = "127.0.1.2";
      Thread.sleep(LONGER_THAN_THE_CACHE.multipliedBy(3));
      System.out.println("the JDK has " + InetAddress.getByName("bank.test").getHostAddress());
      System.out.println(NameCache.current("bank.test")[0].getHostAddress());
    }

    @Override
    public InetAddressResolver get(Configuration configuration) {
      return NameCache.around(this);
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
      return Stream.of(InetAddress.ofLiteral(address));
    }

    @Override
    public String lookupByAddress(byte[] bytes) throws UnknownHostException {
      throw new UnknownHostException();
    }
  }

  static void main() throws Exception {
    NameCache.shorten();
    for (String hosts : List.of("", "127.0.1.1 peer", "127.0.1.2 peer", "")) {
      Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), hosts);
      Thread.sleep(LONGER_THAN_THE_CACHE);
      try {
        System.out.println(InetAddress.getByName("peer").getHostAddress());
      } catch (UnknownHostException _) {
        System.out.println("unknown");
      }
    }
  }
}
