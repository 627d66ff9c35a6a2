package dev.holdfast.server.process;

import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * How long the JDK remembers what a host name stands for. Its default of 30 s would leave a peer
 * that came back at a new address, as a pod does, out of reach for so long. See
 * journal/ordinary-hosting.md.
 *
 * <p>So short a memory would have votes, links and calls wait for every slow look-up. The JDK
 * therefore loads this class as the whole process's resolver, which keeps {@link LastAnswers}.
 */
public final class NameCache extends InetAddressResolverProvider {
  /** A sound name server answers within this, so an idle name's old address is seldom used. */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  /** The jar's destinations bound its size. */
  private static final Map<String, CurrentAddresses> SERVICES = new ConcurrentHashMap<>();

  private static final AtomicReference<InetAddressResolver> SYSTEM = new AtomicReference<>();
  private static final AtomicReference<InetAddressResolver.LookupPolicy> POLICY =
      new AtomicReference<>();

  /** With jdk.net.hosts.file the JDK loads no resolver, and must keep a stale address itself. */
  private static final List<Time> TIMES =
      List.of(
          new Time("ttl", "cachePolicy", 1),
          new Time("negative.ttl", "negativeCachePolicy", 1),
          new Time("stale.ttl", "staleCachePolicy", 30));

  private record Time(String name, String field, int seconds) {
    String property() {
      return "sun.net.inetaddr." + name;
    }
  }

  private record Question(String host, int characteristics) {}

  @Override
  public String name() {
    return "holdfast";
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return around(configuration.builtinResolver());
  }

  static InetAddressResolver around(InetAddressResolver system) {
    SYSTEM.set(system);
    var addresses = new LastAnswers<Question, List<InetAddress>>(PATIENCE);
    var hosts = new LastAnswers<InetAddress, String>(PATIENCE);
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        POLICY.set(policy);
        var question = new Question(host, policy.characteristics());
        return addresses.get(question, () -> system.lookupByName(host, policy).toList()).stream();
      }

      @Override
      public String lookupByAddress(byte[] bytes) throws UnknownHostException {
        InetAddress address = InetAddress.getByAddress(bytes);
        return hosts.get(address, () -> system.lookupByAddress(address.getAddress()));
      }
    };
  }

  /**
   * Returns where a service's name points now. It goes past the JDK's cache, whose times an agent
   * such as JMX's may have fixed before {@link #shorten}. It blocks.
   */
  public static InetAddress[] current(String host) throws UnknownHostException {
    return SERVICES
        .computeIfAbsent(host, _ -> new CurrentAddresses(() -> askSystem(host), System::nanoTime))
        .get()
        .toArray(InetAddress[]::new);
  }

  private static List<InetAddress> askSystem(String host) throws UnknownHostException {
    try {
      return List.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException isName) {
      InetAddressResolver system = SYSTEM.get();
      InetAddressResolver.LookupPolicy policy = POLICY.get();
      // The JDK hands both over at its first look-up, and never with jdk.net.hosts.file.
      return system == null || policy == null
          ? List.of(InetAddress.getAllByName(host))
          : system.lookupByName(host, policy).toList();
    }
  }

  /** Call it before the first look-up. An operator's own system property still wins. */
  public static void shorten() {
    for (Time time : TIMES) {
      String value = System.getProperty(time.property(), Integer.toString(time.seconds));
      Security.setProperty("networkaddress.cache." + time.name, value);
    }
    TIMES.stream()
        .filter(it -> System.getProperty(it.property()) == null)
        .forEach(NameCache::force);
  }

  /**
   * The JDK reads its settings once, and an agent such as JMX's has it do that before {@code main}.
   * The command's jar opens their package.
   */
  private static void force(Time time) {
    try {
      Field field = Class.forName("sun.net.InetAddressCachePolicy").getDeclaredField(time.field);
      if (field.trySetAccessible()) {
        field.setInt(null, time.seconds);
      }
    } catch (ReflectiveOperationException _) {
      // A later JDK may keep them elsewhere. The settings above still hold without an agent.
    }
  }
}
