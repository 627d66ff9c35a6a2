package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import java.util.List;

/**
 * Where things are in ZooKeeper.
 *
 * <pre>
 * /holdfast/settings         written once
 * /holdfast/rebuild          see {@link RebuildMailbox}
 * /holdfast/ID/barrier       written only to make the next read fresh
 *             /nodes/NAME    each node's registration
 *             /progress-NAME how far each node's log was lately synced (D9)
 *             /last-run-NAME@DISK, /last-progress-NAME@DISK
 *                            the same two, as they were when the node went on to another disk (D9)
 *             /start-NAME    the mark under which each node's last run began (D2)
 *             /founders      the nodes that the shards were first placed on
 *             /schemas       what the application's jars have declared
 *             /format        the stored format that is switched on
 *             /deployment    the jar that has been deployed, and any deploy that is under way
 *             /jar-NAME      how far each node has come with that
 *             /unstarted-NAME empty; until a run of the node is about to answer peers (D3)
 *             /shards/N      each shard's record; the znode's version is the record's
 *             /index/NAME/N  empty; changes in one step with the record (D1)
 *             /restored/N    the origin of each shard that has been restored from a backup
 *             /rollback      a node's proof that this data has gone back in time (D7)
 *             /sessions/NAME ephemeral; the build and jar of a running node
 *             /publisher     ephemeral; the node that writes the three below
 *             /news          the latest issue: what has changed since the one before
 *             /issues/N      the last few issues, for those who have missed some
 *             /pages/N       the whole map and roster, as of one of those
 * </pre>
 *
 * The cluster's id and generation are in the paths so that a node which outlives its coordinator's
 * data can never write to the records of a new cluster, or to those that a rebuild made.
 */
record ZooKeeperLayout(ClusterSettings settings) {
  static final String ROOT = "/holdfast";
  static final String SETTINGS = ROOT + "/settings";
  static final int SHARDS_PER_PAGE = 1_000;
  static final int ISSUES_KEPT = 64;

  /** What must exist before any node registers, parents first. */
  List<String> skeleton() {
    return List.of(
        base(), barrier(), nodes(), shards(), index(), restored(), sessions(), issues(), pages());
  }

  String barrier() {
    return base() + "/barrier";
  }

  String nodes() {
    return base() + "/nodes";
  }

  String node(NodeId node) {
    return nodes() + "/" + node;
  }

  String progress(NodeId node) {
    return base() + "/progress-" + node;
  }

  String lastRun(ReplicaId disk) {
    return base() + "/last-run-" + disk.node() + "@" + Long.toHexString(disk.disk());
  }

  String lastProgress(ReplicaId disk) {
    return base() + "/last-progress-" + disk.node() + "@" + Long.toHexString(disk.disk());
  }

  String start(NodeId node) {
    return base() + "/start-" + node;
  }

  String founders() {
    return base() + "/founders";
  }

  String format() {
    return base() + "/format";
  }

  String deployment() {
    return base() + "/deployment";
  }

  String jarReport(String node) {
    return base() + "/jar-" + node;
  }

  String schemas() {
    return base() + "/schemas";
  }

  String shards() {
    return base() + "/shards";
  }

  String shard(int shard) {
    return shards() + "/" + shard;
  }

  String index(NodeId node) {
    return index() + "/" + node;
  }

  String index(NodeId node, int shard) {
    return index(node) + "/" + shard;
  }

  String restored(int shard) {
    return restored() + "/" + shard;
  }

  /** Not under {@link #nodes}, where the publisher takes whatever changes for a node. */
  String unstarted(NodeId node) {
    return base() + "/unstarted-" + node;
  }

  String rollback() {
    return base() + "/rollback";
  }

  String sessions() {
    return base() + "/sessions";
  }

  String session(NodeId node) {
    return sessions() + "/" + node;
  }

  String publisher() {
    return base() + "/publisher";
  }

  String page(int page) {
    return pages() + "/" + page;
  }

  String news() {
    return base() + "/news";
  }

  /** Issues take turns in a few znodes. */
  String issue(long serial) {
    return issues() + "/" + serial % ISSUES_KEPT;
  }

  int pageCount() {
    return Math.ceilDiv(settings.shards(), SHARDS_PER_PAGE);
  }

  int pageOf(int shard) {
    return shard / SHARDS_PER_PAGE;
  }

  int pageOf(NodeId node) {
    return Math.floorMod(node.name().hashCode(), pageCount());
  }

  static boolean isChild(String path, String parent) {
    return path.startsWith(parent + "/");
  }

  static String lastPart(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private String index() {
    return base() + "/index";
  }

  private String restored() {
    return base() + "/restored";
  }

  private String issues() {
    return base() + "/issues";
  }

  private String pages() {
    return base() + "/pages";
  }

  private String base() {
    return ROOT + "/" + settings.generation().nameIn(settings.id());
  }
}
