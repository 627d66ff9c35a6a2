package dev.holdfast.server.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.server.coordinator.Bulletin.Listing;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException;

/**
 * One term of the one node that watches every record, so that the others need not.
 *
 * <p>It writes the whole map as a few pages, and after that only the news: all that has changed
 * since. So a change costs each node one small read. When the news grows long, the pages are
 * written anew. Nothing but hints goes stale while there is no publisher.
 */
final class Publisher {
  private static final int NEWS_ITEMS_MAX = 256;
  private static final Duration PAUSE_MIN = Duration.ofMillis(20);

  /** Every node reads whatever is published, so the pause after it grows with the cluster. */
  private static final Duration PAUSE_PER_READ = Duration.ofNanos(250_000);

  private final Znodes znodes;
  private final Layout layout;
  private final ShardRecords shardRecords;
  private final Registry registry;
  private final SortedMap<Integer, ShardRecord> shards = new TreeMap<>();
  private final SortedMap<NodeId, Listing> nodes = new TreeMap<>();
  private final SortedSet<Integer> shardsInNews = new TreeSet<>();
  private final SortedSet<NodeId> nodesInNews = new TreeSet<>();
  private long edition;

  Publisher(Znodes znodes, Layout layout) {
    this.znodes = znodes;
    this.layout = layout;
    shardRecords = new ShardRecords(layout);
    registry = new Registry(layout);
  }

  /** Publishes until something happens to the publisher's znode, which {@code watch} is on. */
  void run(Watch watch) throws KeeperException, InterruptedException {
    for (String folder : List.of(layout.shards(), layout.nodes(), layout.sessions())) {
      znodes.zooKeeper().addWatch(folder, watch, AddWatchMode.PERSISTENT_RECURSIVE);
    }
    noteShards(shardRecords.readAll(znodes));
    noteNodes(registry.readAll(znodes));
    publishPages();
    for (Set<String> changed = watch.await();
        !changed.contains(layout.publisher());
        changed = watch.await()) {
      var shardNumbers = namesIn(changed, layout.shards()).map(Integer::valueOf);
      var nodeNames =
          Stream.concat(namesIn(changed, layout.nodes()), namesIn(changed, layout.sessions()));
      noteShards(shardRecords.readAll(znodes, shardNumbers.toList()));
      noteNodes(registry.readAll(znodes, nodeNames.distinct().map(NodeId::new).toList()));
      if (shardsInNews.size() + nodesInNews.size() > NEWS_ITEMS_MAX) {
        publishPages();
      } else {
        publishNews(1);
      }
    }
  }

  private void noteShards(List<ShardRecord> changed) {
    for (ShardRecord record : changed) {
      shards.put(record.shard(), record);
      shardsInNews.add(record.shard());
    }
  }

  private void noteNodes(List<Registrant> changed) throws KeeperException, InterruptedException {
    if (changed.isEmpty()) {
      return;
    }
    var sessions = new HashSet<>(znodes.children(layout.sessions(), null));
    for (Registrant registrant : changed) {
      NodeId node = registrant.node();
      nodes.put(node, new Listing(registrant, sessions.contains(node.name())));
      nodesInNews.add(node);
    }
  }

  private void publishPages() throws KeeperException, InterruptedException {
    edition = ThreadLocalRandom.current().nextLong();
    for (int page = 0; page < layout.pageCount(); page++) {
      znodes.put(layout.page(page), page(page)::write);
    }
    shardsInNews.clear();
    nodesInNews.clear();
    publishNews(layout.pageCount());
  }

  private Bulletin page(int page) {
    return new Bulletin(
        edition,
        nodes.values().stream().filter(n -> layout.pageOf(n.registrant().node()) == page).toList(),
        shards.values().stream().filter(s -> layout.pageOf(s.shard()) == page).toList());
  }

  private void publishNews(int readsPerNode) throws KeeperException, InterruptedException {
    var news =
        new Bulletin(
            edition,
            nodesInNews.stream().map(node -> Objects.requireNonNull(nodes.get(node))).toList(),
            shardsInNews.stream().map(shard -> Objects.requireNonNull(shards.get(shard))).toList());
    znodes.put(layout.news(), news::write);
    Thread.sleep(PAUSE_MIN.plus(PAUSE_PER_READ.multipliedBy((long) readsPerNode * nodes.size())));
  }

  private static Stream<String> namesIn(Set<String> paths, String folder) {
    return paths.stream().filter(p -> Layout.isChild(p, folder)).map(Layout::lastPart);
  }
}
