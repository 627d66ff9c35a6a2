package dev.holdfast.server.node;

import dev.holdfast.host.folder.RunFolders;
import dev.holdfast.host.security.Security;
import dev.holdfast.host.security.WebNames;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.backup.BackupTarget;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Nodes n0, n1 and so on, on this machine. Each has three ports: public, admin and peer. */
record TestConfigs(Path folder, String coordinator, int basePort, Build build) {
  /** How the nodes are built: each one's cores by its number, and the settings of all. */
  record Build(IntUnaryOperator capacity, Settings replication, Optional<BackupTarget> backup) {
    static final Build PLAIN = new Build(_ -> 1, Settings.DEFAULTS);

    Build(IntUnaryOperator capacity, Settings replication) {
      this(capacity, replication, Optional.empty());
    }
  }

  TestConfigs(Path folder, String coordinator, int basePort) {
    this(folder, coordinator, basePort, Build.PLAIN);
  }

  NodeConfig of(int node, String application) {
    return of(node, application, Map.of(), Duration.ZERO);
  }

  NodeConfig of(
      int node, String application, Map<String, String> destinations, Duration rehearsal) {
    int port = basePort + 3 * node;
    return new NodeConfig(
        new NodeId("n" + node),
        "zone",
        "machine",
        build.capacity.applyAsInt(node),
        folder.resolve("data" + node),
        RunFolders.of(folder.resolve("data" + node)),
        coordinator,
        new InetSocketAddress("127.0.0.1", port),
        new InetSocketAddress("127.0.0.1", port + 1),
        new InetSocketAddress("127.0.0.1", port + 2),
        InetSocketAddress.createUnresolved("127.0.0.1", port + 2),
        Security.OFF,
        /* allowsAnonymous= */ false,
        WebNames.NONE,
        folder.resolve(application),
        destinations,
        build.replication,
        Limits.DEFAULTS,
        rehearsal,
        build.backup);
  }
}
