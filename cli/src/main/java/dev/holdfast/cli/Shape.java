package dev.holdfast.cli;

import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.ensemble.Ensemble;
import java.util.Objects;

/**
 * What a local cluster is made of. It is kept in the cluster's folder, so that a second run needs
 * no flags. Its ports, from the base up, go to the nodes, the coordinator and a stand-in provider.
 *
 * @param backup the id of the backup that it is restored from, or empty
 */
record Shape(
    int nodes, int shards, int replicas, int coordinators, int zones, int basePort, String backup) {
  Shape {
    backup = Objects.requireNonNullElse(backup, "");
  }

  /** Refuses a shape that no cluster can have. */
  void check() {
    ClusterSettings.checkShape(shards, replicas, nodes);
    Ensemble.checkSize(coordinators);
    Ports.checkRange(basePort, portCount());
    if (zones < 1 || zones > nodes) {
      throw new IllegalArgumentException(
          "%d nodes cannot be spread over %d zones".formatted(nodes, zones));
    }
  }

  ClusterSettings newSettings() {
    return ClusterSettings.ofNewCluster(shards, replicas, nodes).restoring(backup);
  }

  /** The first port of a node, counted from 1. */
  int portOf(int node) {
    return basePort + (node - 1) * NodeCommand.PORTS;
  }

  String zoneOf(int node) {
    return "z" + ((node - 1) % zones + 1);
  }

  Ensemble ensemble() {
    return Ensemble.onLoopback(coordinators, portOf(nodes + 1));
  }

  int providerPort() {
    return basePort + portCount() - 1;
  }

  int portCount() {
    return nodes * NodeCommand.PORTS + coordinators * Ensemble.PORTS_PER_MEMBER + 1;
  }
}
