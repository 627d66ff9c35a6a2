package dev.holdfast.server.node;

import dev.holdfast.coordinator.Addresses;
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

/**
 * All that an operator says about one node.
 *
 * @param zone replicas of a shard are spread over zones
 * @param machine and then over machines
 * @param capacity how much the node can do, in cores
 * @param data the folder that holds everything the node stores
 * @param runFolder a folder that a reboot empties, outside {@code data} (D2)
 * @param coordinator ZooKeeper's connect string
 * @param http where clients are served
 * @param admin where operators are served
 * @param peer where other nodes are served
 * @param advertisedPeer where other nodes are told to find {@code peer}; it may be unresolved
 * @param security guards all three ports, and the way to the coordinator
 * @param allowsAnonymous whether {@code http} may be beyond loopback with no authenticator
 * @param web the names that browsers may use, besides the node's own
 * @param application the application's jar
 * @param settings for the application
 * @param replication the protocol's timings and bounds
 * @param limits the runtime's timings and bounds
 * @param rehearsal how long the node rehearses before it takes clients; zero for not at all
 * @param backup where the node uploads its log, if anywhere
 */
public record NodeConfig(
    NodeId name,
    String zone,
    String machine,
    int capacity,
    Path data,
    Path runFolder,
    String coordinator,
    InetSocketAddress http,
    InetSocketAddress admin,
    InetSocketAddress peer,
    InetSocketAddress advertisedPeer,
    Security security,
    boolean allowsAnonymous,
    WebNames web,
    Path application,
    Map<String, String> settings,
    Settings replication,
    Limits limits,
    Duration rehearsal,
    Optional<BackupTarget> backup) {
  NodeConfig withRehearsal(Duration time) {
    return new NodeConfig(
        name,
        zone,
        machine,
        capacity,
        data,
        runFolder,
        coordinator,
        http,
        admin,
        peer,
        advertisedPeer,
        security,
        allowsAnonymous,
        web,
        application,
        settings,
        replication,
        limits,
        time,
        backup);
  }

  /** Where others are told to reach this node. */
  Addresses addresses() {
    String host = advertisedPeer.getHostString();
    return new Addresses(
        advertisedPeer,
        InetSocketAddress.createUnresolved(host, http.getPort()),
        InetSocketAddress.createUnresolved(host, admin.getPort()));
  }
}
