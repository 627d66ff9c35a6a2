package dev.holdfast.server.admin;

import dev.holdfast.coordinator.Registrant;
import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.replication.cluster.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The answer to {@code GET /nodes}: where an operator reaches each node that is not barred. */
public record Roll(String cluster, int shards, List<Entry> nodes) {
  /** One node's admin port. */
  public record Entry(String name, String host, int adminPort) {
    public InetSocketAddress admin() {
      return InetSocketAddress.createUnresolved(host, adminPort);
    }
  }

  /** Throws if this is the answer of another cluster. */
  public void requireCluster(String expected) throws IOException {
    if (!cluster.equals(expected)) {
      throw new IOException(
          "Cluster %s answers at the addresses of cluster %s.".formatted(cluster, expected));
    }
  }

  static Roll of(ZooKeeperCoordinator coordinator) {
    var nodes = new ArrayList<Entry>();
    for (Registrant node : coordinator.directory().all()) {
      if (node.member().state() != Member.State.BARRED) {
        InetSocketAddress admin = node.addresses().admin();
        nodes.add(new Entry(node.node().name(), admin.getHostString(), admin.getPort()));
      }
    }
    return new Roll(coordinator.clusterId(), coordinator.settings().shards(), nodes);
  }
}
