package dev.holdfast.cli;

import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How a node, or a member of the coordinator, guards its ports. */
final class SecurityOptions {
  /**
   * Keeps strangers from reading traffic, joining the cluster or giving it commands. It is off
   * because it needs certificates, and without it a process stays on loopback. Turn it on whenever
   * other machines can reach a port. In one pair of runs it took 37% more CPU, and added 0.7 ms at
   * the median. See journal/security.md.
   */
  @Option(
      names = "--tls",
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "This machine's folder from holdfast certs. It turns on TLS on every port.")
  @Nullable Path folder;

  /**
   * Lets a cluster span machines without certificates, and saves the 37% more CPU that TLS took in
   * one pair of runs. It is off because whoever reaches the coordinator could take a shard over.
   * Turn it on only in a network where every host is trusted. See journal/security.md.
   */
  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without --tls. Whoever reaches a port is trusted.")
  boolean insecure;

  Security load() throws IOException {
    if (folder != null && insecure) {
      throw new IllegalArgumentException("--tls and --insecure are both given: leave one out");
    }
    return folder == null ? Security.OFF : Security.load(folder);
  }

  /**
   * Checks that it is safe to listen on {@code local}, and to be known to others as {@code host}.
   */
  void check(Security security, InetAddress local, String host) {
    if (security instanceof Security.On on) {
      if (!on.names(host)) {
        throw new IllegalArgumentException(
            "%s is for %s, not for %s: go by one of those names, or run holdfast certs %s"
                .formatted(on.credentials().identityFile(), on.hosts(), host, host));
      }
    } else if (!local.isLoopbackAddress()) {
      if (!insecure) {
        throw new IllegalArgumentException(
            ("%s is beyond loopback, where any stranger could read and change everything: give"
                    + " --tls with a folder from holdfast certs, or --insecure if the network keeps"
                    + " strangers out")
                .formatted(local.getHostAddress()));
      }
      LoggerFactory.getLogger(SecurityOptions.class)
          .warn(
              "Listening on {} without TLS: whoever reaches it is trusted", local.getHostAddress());
    }
  }
}
