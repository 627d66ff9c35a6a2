package dev.holdfast.coordinator;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Copysets;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.client.ConnectStringParser;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a cluster: first its settings, and its shards once enough nodes have registered. Either
 * step may be cut short anywhere, or run by two processes at once, and then be run again.
 */
public final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  private Founding() {}

  /** Makes a cluster on whose data no jar has run. */
  public static ClusterSettings initialise(
      String servers, Security security, ClusterSettings wanted)
      throws IOException, InterruptedException {
    return initialise(servers, security, wanted, SchemaHistory.EMPTY);
  }

  /**
   * Writes a new cluster's settings, waiting for the ensemble if need be.
   *
   * @param schemas the history of the backup that the cluster is made for. It is written in one
   *     transaction with the settings, so that no node's jar is admitted before it is there.
   * @return the settings in force, whose id is not {@code wanted}'s if the cluster was there
   * @throws IOException if the ensemble holds a cluster of another shape
   */
  public static ClusterSettings initialise(
      String servers, Security security, ClusterSettings wanted, SchemaHistory schemas)
      throws IOException, InterruptedException {
    makeChroot(servers, security);
    var writes = new ArrayList<Op>();
    writes.add(Znodes.create(ZooKeeperLayout.SETTINGS, wanted::write));
    var layout = new ZooKeeperLayout(wanted);
    layout.skeleton().forEach(path -> writes.add(Znodes.createEmpty(path)));
    writes.add(SchemaRecord.create(layout, schemas));
    writes.add(Releases.create(layout, Build.CURRENT.formats().newest()));
    try (var connection = new EnsembleConnection(servers, security)) {
      ClusterSettings found =
          connection.retry(znodes -> {
            znodes.commit(List.of(Znodes.createEmpty(ZooKeeperLayout.ROOT)));
            znodes.commit(writes);
            return znodes.read(ZooKeeperLayout.SETTINGS, ClusterSettings::read);
          });
      if (!found.hasShapeOf(wanted)) {
        throw new IOException(
            "the coordinator already holds cluster %s, which has %s"
                .formatted(found.id(), found.shape()));
      }
      return found;
    }
  }

  /** Whether the ensemble holds a cluster. It waits for the ensemble if need be. */
  public static boolean isDone(String servers, Security security) throws InterruptedException {
    try (var connection = new EnsembleConnection(servers, security)) {
      return connection.retry(znodes -> znodes.exists(ZooKeeperLayout.SETTINGS, null));
    }
  }

  /** The nodes that were declared lost, if there is a cluster. It waits for the ensemble. */
  public static List<NodeId> barredNodes(String servers, Security security)
      throws InterruptedException {
    try (var connection = new EnsembleConnection(servers, security)) {
      return connection.retry(znodes -> {
        Optional<ZooKeeperLayout> layout =
            znodes.find(ZooKeeperLayout.SETTINGS, ClusterSettings::read).map(ZooKeeperLayout::new);
        if (layout.isEmpty()) {
          return List.of();
        }
        znodes.barrier(layout.get());
        return new Registry(layout.get())
            .readAll(znodes).stream()
                .filter(it -> it.member().state() == Member.State.BARRED)
                .map(Registrant::node)
                .toList();
      });
    }
  }

  /** A session cannot make the path that it is confined to, so this takes one that is not. */
  static void makeChroot(String servers, Security security) throws InterruptedException {
    String chroot = new ConnectStringParser(servers).getChrootPath();
    if (chroot == null) {
      return;
    }
    try (var connection =
        new EnsembleConnection(servers.substring(0, servers.indexOf('/')), security)) {
      connection.retry(znodes -> {
        String path = "";
        for (String name : chroot.substring(1).split("/")) {
          path += "/" + name;
          // Asked first, as a shared ensemble may forbid even the attempt above its tenants' paths.
          if (!znodes.exists(path, null)) {
            znodes.commit(List.of(Znodes.createEmpty(path)));
          }
        }
        return path;
      });
    }
  }

  /** Returns once every shard has a record. */
  static void placeShards(Znodes znodes, PathWatch watch, ZooKeeperLayout layout)
      throws KeeperException, InterruptedException {
    ClusterSettings settings = layout.settings();
    if (znodes.exists(layout.shard(settings.shards() - 1), null)) {
      return;
    }
    List<Member> founders = founders(znodes, watch, layout);
    List<ShardMetadata> records = Copysets.place(founders, settings.shards(), settings.replicas());
    new ShardRecords(layout).create(znodes, records);
    LOG.info("Placed {} shards on {} nodes", records.size(), founders.size());
  }

  /** The list is written down first, so that whoever finishes the placing makes the same one. */
  private static List<Member> founders(Znodes znodes, PathWatch watch, ZooKeeperLayout layout)
      throws KeeperException, InterruptedException {
    List<String> names = znodes.children(layout.nodes(), watch);
    while (names.size() < layout.settings().firstNodes()) {
      watch.await();
      names = znodes.children(layout.nodes(), watch);
    }
    List<Registrant> present =
        new Registry(layout).readAll(znodes, names.stream().map(NodeId::new).toList());
    znodes.commit(
        List.of(Znodes.create(layout.founders(), out -> Registrant.writeAll(present, out))));
    return znodes.read(layout.founders(), Registrant::readAll).stream()
        .map(Registrant::member)
        .toList();
  }
}
