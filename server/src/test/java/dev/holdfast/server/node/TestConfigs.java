package dev.holdfast.server.node;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.security.Security;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Nodes n0, n1 and so on, on this machine. Each has three ports: public, admin and peer. */
record TestConfigs(Path folder, String coordinator, int basePort) {
  NodeConfig of(int node, String application) {
    return of(node, application, Map.of(), Duration.ZERO);
  }

  NodeConfig of(
      int node, String application, Map<String, String> destinations, Duration rehearsal) {
    int port = basePort + 3 * node;
    return new NodeConfig(
        new NodeId("n" + node),
        "zone",
        1,
        folder.resolve("data" + node),
        folder.resolve("run" + node),
        coordinator,
        new InetSocketAddress("127.0.0.1", port),
        new InetSocketAddress("127.0.0.1", port + 1),
        new InetSocketAddress("127.0.0.1", port + 2),
        InetSocketAddress.createUnresolved("127.0.0.1", port + 2),
        Security.OFF,
        folder.resolve(application),
        destinations,
        Settings.DEFAULTS,
        Limits.DEFAULTS,
        rehearsal);
  }
}
