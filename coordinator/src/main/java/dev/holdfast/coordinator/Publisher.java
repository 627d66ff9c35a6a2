package dev.holdfast.coordinator;

import static java.util.stream.Collectors.groupingBy;

import dev.holdfast.coordinator.Bulletin.Listing;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException;

/**
 * One term of the one node that watches every record, so that the others need not.
 *
 * <p>It writes what has changed as numbered issues, so a change costs each node one small read. Now
 * and then it also writes the whole map as a few pages, which only a node that starts or has fallen
 * far behind reads. Nothing but hints goes stale while there is no publisher.
 */
final class Publisher {
  private static final Duration PAUSE_MIN = Duration.ofMillis(20);

  // Every node reads whatever is published, so the pause after it grows with the cluster.
  private static final Duration PAUSE_PER_READ = Duration.ofNanos(250_000);
  private static final Duration PAUSE_PER_ITEM_READ = Duration.ofNanos(750);

  private final Znodes znodes;
  private final ZooKeeperLayout layout;
  private final ShardRecords shardRecords;
  private final Registry registry;

  // These two hold only what has been issued. A successor takes the pages for what all have heard.
  private final SortedMap<Integer, ShardMetadata> shards = new TreeMap<>();
  private final SortedMap<NodeId, Listing> nodes = new TreeMap<>();

  private final Map<Integer, ShardMetadata> unissuedShards = new LinkedHashMap<>();
  private final Map<NodeId, Listing> unissuedNodes = new LinkedHashMap<>();
  private long serial;
  private long pagesSerial;
  private int itemsSincePages;

  Publisher(Znodes znodes, ZooKeeperLayout layout) {
    this.znodes = znodes;
    this.layout = layout;
    shardRecords = new ShardRecords(layout);
    registry = new Registry(layout);
  }

  /** Publishes until something happens to the publisher's znode, which {@code watch} is on. */
  void run(PathWatch watch) throws KeeperException, InterruptedException {
    for (String folder : List.of(layout.shards(), layout.nodes(), layout.sessions())) {
      znodes.zooKeeper().addWatch(folder, watch, AddWatchMode.PERSISTENT_RECURSIVE);
    }
    boolean first = !znodes.exists(layout.news(), null);
    if (!first) {
      takeOver();
    }
    noteShards(shardRecords.readAll(znodes));
    noteNodes(registry.readAll(znodes));
    if (first) {
      shards.putAll(unissuedShards);
      nodes.putAll(unissuedNodes);
      unissuedShards.clear();
      unissuedNodes.clear();
      publishPages();
      znodes.put(layout.news(), new Bulletin(serial, List.of(), List.of())::write);
    }
    while (true) {
      publishIssue();
      boolean backlog = !unissuedShards.isEmpty() || !unissuedNodes.isEmpty();
      Set<String> changed = backlog ? watch.poll() : watch.await();
      if (changed.contains(layout.publisher())) {
        return;
      }
      var shardNumbers = namesIn(changed, layout.shards()).map(Integer::valueOf);
      var nodeNames =
          Stream.concat(namesIn(changed, layout.nodes()), namesIn(changed, layout.sessions()));
      noteShards(shardRecords.readAll(znodes, shardNumbers.toList()));
      noteNodes(registry.readAll(znodes, nodeNames.distinct().map(NodeId::new).toList()));
    }
  }

  /** Reads what the nodes have been told, so that this term need only tell them the rest. */
  private void takeOver() throws KeeperException, InterruptedException {
    var told = new Subscriber(layout);
    told.catchUp(znodes, null, this::noteTold);
    serial = told.serial();
    publishPages();
  }

  private void noteTold(Bulletin bulletin) {
    bulletin.shards().forEach(record -> shards.put(record.shard(), record));
    bulletin.nodes().forEach(listing -> nodes.put(listing.registrant().node(), listing));
  }

  private void noteShards(List<ShardMetadata> found) {
    for (ShardMetadata record : found) {
      note(record.shard(), record, shards, unissuedShards);
    }
  }

  private void noteNodes(List<Registrant> found) throws KeeperException, InterruptedException {
    if (found.isEmpty()) {
      return;
    }
    var sessions = new HashSet<>(znodes.children(layout.sessions(), null));
    for (Registrant registrant : found) {
      NodeId node = registrant.node();
      var listing = new Listing(registrant, sessions.contains(node.name()));
      note(node, listing, nodes, unissuedNodes);
    }
  }

  private void publishIssue() throws KeeperException, InterruptedException {
    var issue = new Bulletin(serial + 1, take(unissuedNodes, nodes), take(unissuedShards, shards));
    int items = issue.nodes().size() + issue.shards().size();
    if (items == 0) {
      return;
    }
    znodes.put(layout.issue(issue.serial()), issue::write);
    znodes.put(layout.news(), issue::write);
    serial = issue.serial();
    itemsSincePages += items;
    if (serial - pagesSerial >= ZooKeeperLayout.ISSUES_KEPT / 2
        || itemsSincePages > shards.size()) {
      publishPages();
    }
    Duration pausePerNode = PAUSE_PER_READ.plus(PAUSE_PER_ITEM_READ.multipliedBy(items));
    Thread.sleep(PAUSE_MIN.plus(pausePerNode.multipliedBy(nodes.size())));
  }

  private static <K, V> void note(K key, V found, Map<K, V> issued, Map<K, V> unissued) {
    if (found.equals(issued.get(key))) {
      unissued.remove(key);
    } else {
      unissued.put(key, found);
    }
  }

  /** Moves what has waited longest to {@code issued}, up to a page of it. */
  private static <K, V> List<V> take(Map<K, V> unissued, Map<K, V> issued) {
    var taken = new ArrayList<V>();
    for (K key : unissued.keySet().stream().limit(ZooKeeperLayout.SHARDS_PER_PAGE).toList()) {
      V value = Objects.requireNonNull(unissued.remove(key));
      issued.put(key, value);
      taken.add(value);
    }
    return taken;
  }

  private void publishPages() throws KeeperException, InterruptedException {
    Map<Integer, List<Listing>> nodesByPage =
        nodes.values().stream().collect(groupingBy(it -> layout.pageOf(it.registrant().node())));
    Map<Integer, List<ShardMetadata>> shardsByPage =
        shards.values().stream().collect(groupingBy(it -> layout.pageOf(it.shard())));
    for (int page = 0; page < layout.pageCount(); page++) {
      var bulletin =
          new Bulletin(
              serial,
              nodesByPage.getOrDefault(page, List.of()),
              shardsByPage.getOrDefault(page, List.of()));
      znodes.put(layout.page(page), bulletin::write);
    }
    pagesSerial = serial;
    itemsSincePages = 0;
  }

  private static Stream<String> namesIn(Set<String> paths, String folder) {
    return paths.stream()
        .filter(p -> ZooKeeperLayout.isChild(p, folder))
        .map(ZooKeeperLayout::lastPart);
  }
}
