package dev.holdfast.coordinator;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Rollback;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.node.shard.RestoreRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of the coordinator: {@link #connect}, {@link #join}, and then {@link #follow}. The
 * first two block for as long as the ensemble is away. After them, an absent ensemble or an expired
 * session only delays answers and hints.
 */
public final class ZooKeeperCoordinator implements Membership, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperCoordinator.class);

  private static final Duration NAME_PAUSE = Duration.ofMillis(200);

  /** The session of a process that has died is over well within so many pauses. */
  private static final long NAME_TRIES_MAX =
      EnsembleConnection.SESSION_TIMEOUT.multipliedBy(3).dividedBy(NAME_PAUSE);

  private final EnsembleConnection connection;
  private final Executor loop;
  private final ZooKeeperLayout layout;
  private final ShardRecords shardRecords;
  private final Registry registry;
  private final Releases releases;
  private final NodeDirectory directory = new NodeDirectory();
  private final Petitions petitions;
  private final Subscriber subscriber;
  private final ProgressNotes progressNotes;
  private final RollbackGuard guard;
  private final RewindGuard rewinds;
  private final CompletableFuture<@Nullable Void> displaced = new CompletableFuture<>();

  /** The map as it was read to join, kept for {@link #follow} so that it is not read twice. */
  private final List<ShardMetadata> mapAtStart = new ArrayList<>();

  private volatile @Nullable Peer joined;
  private volatile String jar = "";
  private volatile boolean holdsCluster = true;

  /** Tells a rebuild what is on a node's disk, having saved the promise that it asks for (R3). */
  public interface Reporter {
    NodeReport report(Generation asked) throws IOException;
  }

  private ZooKeeperCoordinator(EnsembleConnection connection, Executor loop)
      throws InterruptedException {
    this.connection = connection;
    this.loop = loop;
    layout =
        new ZooKeeperLayout(
            connection.retry(z -> z.read(ZooKeeperLayout.SETTINGS, ClusterSettings::read)));
    shardRecords = new ShardRecords(layout);
    registry = new Registry(layout);
    releases = new Releases(connection, layout);
    rewinds = new RewindGuard(layout);
    guard = new RollbackGuard(layout, rewinds);
    petitions = new Petitions(connection, shardRecords, guard);
    subscriber = new Subscriber(layout);
    progressNotes = new ProgressNotes(connection, layout, guard, rewinds);
  }

  /**
   * Waits until the ensemble answers and holds a cluster.
   *
   * @param servers a ZooKeeper connect string
   * @param loop runs every callback
   */
  public static ZooKeeperCoordinator connect(String servers, Security security, Executor loop)
      throws InterruptedException {
    var connection = new EnsembleConnection(servers, security);
    try {
      connection.await(ZooKeeperLayout.SETTINGS);
      return new ZooKeeperCoordinator(connection, loop);
    } catch (InterruptedException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** The same for a node, which meanwhile answers any rebuild. */
  public static ZooKeeperCoordinator connect(
      String servers, Security security, Executor loop, Reporter reporter)
      throws IOException, InterruptedException {
    LOG.info(
        "Waiting for the coordinator at {} to hold a cluster (see holdfast init for a new one, and"
            + " holdfast rebuild-coordinator if its data was lost)",
        servers);
    var connection = new EnsembleConnection(servers, security);
    try {
      answerRebuilds(connection, reporter);
      return new ZooKeeperCoordinator(connection, loop);
    } catch (MalformedException e) {
      connection.close();
      throw new IOException(
          "the coordinator's data was written by a build that this one cannot follow (%s). Go back to that build, take a backup, and restore it into a new cluster"
              .formatted(e.getMessage()),
          e);
    } catch (IOException | InterruptedException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns once the ensemble holds a cluster. */
  private static void answerRebuilds(EnsembleConnection connection, Reporter reporter)
      throws IOException, InterruptedException {
    var watch = new PathWatch();
    for (long answered = 0; ; ) {
      long last = answered;
      var request = connection.retry(z -> new RebuildMailbox(z).awaitRequest(last, watch));
      if (request.isEmpty()) {
        return;
      }
      NodeReport report = reporter.report(request.get().asked());
      answered =
          connection.retry(znodes -> {
            new RebuildMailbox(znodes).answer(request.get(), report);
            return request.get().id();
          });
    }
  }

  public ClusterSettings settings() {
    return layout.settings();
  }

  public SchemaRecord schemas() {
    return new SchemaRecord(connection, layout);
  }

  public DeploymentRecord deployments() {
    return new DeploymentRecord(connection, layout);
  }

  public Releases releases() {
    return releases;
  }

  /** Says which application the node runs, for operators. Call it before {@link #join}. */
  public void nameJar(String jar) {
    this.jar = jar;
  }

  public NodeDirectory directory() {
    return directory;
  }

  @Override
  public String clusterId() {
    return settings().id();
  }

  @Override
  public Generation generation() {
    return settings().generation();
  }

  @Override
  public @Nullable InetSocketAddress peerAddress(NodeId node) {
    return addressesOf(node).map(Addresses::peer).orElse(null);
  }

  @Override
  public @Nullable InetSocketAddress httpAddress(NodeId node) {
    return addressesOf(node).map(Addresses::http).orElse(null);
  }

  @Override
  public List<Member> members() {
    return directory.all().stream().map(Registrant::member).toList();
  }

  @Override
  public Optional<Peer> lastRunOn(ReplicaId disk) throws InterruptedException {
    return connection.retry(znodes -> new DiskEvidence(layout).lastRunOn(znodes, disk));
  }

  @Override
  public Optional<Progress> progressOn(ReplicaId disk) throws InterruptedException {
    return connection.retry(znodes -> new DiskEvidence(layout).progressOn(znodes, disk));
  }

  @Override
  public void noteProgress(Progress progress) {
    progressNotes.offer(progress);
  }

  @Override
  public void fetchReceipt(Progress progress, Runnable done) {
    progressNotes.insistOn(progress, () -> loop.execute(done));
  }

  @Override
  public void readNote(NodeId node, Consumer<Optional<Progress>> done) {
    petitions.readNote(node, note -> loop.execute(() -> done.accept(note)));
  }

  @Override
  public boolean hasForgotten(Progress note) {
    return rewinds.isForgotten(note);
  }

  /**
   * D7: has {@link #join} compare the coordinator's count of this node's notes of progress with the
   * {@code last} that was kept, and gives each later count to {@code keep}, off the loop.
   */
  public void keepReceipts(long last, LongConsumer keep) {
    guard.expectNotes(last);
    progressNotes.onWritten(keep);
  }

  @Override
  public Registration join(Applicant applicant, LongConsumer beforeCounting)
      throws JoinRefusedException, InterruptedException {
    Rollback.writtenIn(generation(), applicant.remembered()).forEach(guard::remember);
    guard.rememberOrders(applicant.roster());
    Optional<Rollback> found =
        connection.retry(znodes -> guard.check(znodes, applicant.node(), applicant.shardsBehind()));
    if (found.isPresent()) {
      throw new JoinRefusedException(found.get().explanation());
    }
    long run = register(applicant, beforeCounting);
    var self = new Peer(applicant.node(), applicant.disk(), run);
    LOG.info(
        "Registered run {} of {} in cluster {}, which has {}",
        run,
        self.node(),
        settings().id(),
        settings().shape());
    connection.keep(new Presence(layout, new Session(self, Build.CURRENT, jar)));
    connection.keep(new NamesakeWatch(layout, self, () -> displaced.complete(null)));
    // The first news follows the placing of the last shard.
    connection.await(layout.news());
    List<ShardMetadata> records = connection.retry(znodes -> readAtStart(znodes, applicant));
    records.forEach(guard::remember);
    boolean isNew = connection.retry(znodes -> registry.isNew(znodes, self.node()));
    long markedRun = connection.retry(znodes -> registry.markedRunOf(znodes, self));
    rewinds.onRegistered(self);
    joined = self;
    return new Registration(
        self,
        run - 1,
        markedRun,
        isNew,
        generation(),
        settings().shards(),
        directory.roster(),
        records);
  }

  @Override
  public void follow(Consumer<ShardMetadata> onRecord, Consumer<Roster> onRoster) {
    NodeId node = Objects.requireNonNull(joined, "join comes first").node();
    Consumer<ShardMetadata> remember = record -> guard.rememberIfOf(node, record);
    Consumer<Roster> rememberOrders = roster -> guard.rememberOrders(roster.members().values());
    var hints =
        new Hints(
            layout,
            guard,
            subscriber,
            directory,
            loop,
            remember.andThen(onRecord),
            rememberOrders.andThen(onRoster));
    hints.offer(List.copyOf(mapAtStart));
    mapAtStart.clear();
    connection.keep(hints::followBulletins);
    connection.keep(this::watchForLoss);
    connection.keep((znodes, watch) -> hints.followShardsOf(node, znodes, watch));
  }

  /** Calls {@code stop} when this node, or any other, finds the coordinator rolled back (D7). */
  public void onRollback(Consumer<Rollback> stop) {
    NodeId node = Objects.requireNonNull(joined, "join comes first").node();
    var watch = new PathWatch();
    connection.spawn(() -> stop.accept(connection.retry(z -> guard.await(z, node, watch))));
  }

  @Override
  public void compareAndSet(ShardMetadata proposed, Consumer<ShardMetadata> settled) {
    petitions.compareAndSet(proposed, answerTo(settled));
  }

  @Override
  public void confirmStart(Runnable done) {
    Peer self = Objects.requireNonNull(joined, "join comes first");
    connection.spawn(() -> {
      if (connection.retry(znodes -> registry.confirmStart(znodes, self))) {
        loop.execute(done);
      }
    });
  }

  @Override
  public void readFresh(int shard, Consumer<ShardMetadata> done) {
    petitions.readFresh(shard, answerTo(done));
  }

  /** A record at least as new as this call. It fails, within seconds, if the ensemble is away. */
  public CompletableFuture<ShardMetadata> read(int shard) {
    return connection.ask(znodes -> shardRecords.readFresh(znodes, shard));
  }

  /**
   * A compare-and-set that does not outlast an absent ensemble: it fails, with an unknown outcome.
   */
  public CompletableFuture<ShardMetadata> write(ShardMetadata proposed) {
    return connection.ask(znodes -> shardRecords.compareAndSet(znodes, proposed));
  }

  /**
   * Records what the operator wants of a node, unless it is barred. It fails if the ensemble is
   * away.
   *
   * @return the node as it now stands, or empty if no such node has registered
   */
  public CompletableFuture<Optional<Member>> setState(NodeId node, Member.State state) {
    return connection.ask(z -> registry.setState(z, node, state).map(Registrant::member));
  }

  /** Marks a node as draining, unless too few of {@code up} would be left. */
  public CompletableFuture<DrainOutcome> drain(NodeId node, List<NodeId> up) {
    return connection.ask(z -> registry.drain(z, node, up));
  }

  /**
   * Runs {@code action} if another process registers under this node's name, which it can while
   * this one is paused or cut off. Peers ignore this run from then on (D1).
   */
  public void onDisplaced(Runnable action) {
    displaced.thenRun(action);
  }

  /**
   * Runs {@code stop} if this process turns out to have been resumed from a snapshot (D9). Its next
   * run then takes its disk for lost.
   */
  public void onRewound(Runnable stop) {
    rewinds.onRewound(stop);
  }

  /** Makes this node's view of which shards have been restored from the cluster's backup. */
  public RestoreRegistry newRestoreRegistry() {
    return new RestoredShards(connection, layout, loop);
  }

  /** Once every shard has been restored, gives {@code keep} their earlier epochs, off the loop. */
  public void onRestored(Consumer<List<Long>> keep) {
    connection.spawn(() -> keep.accept(RestoredShards.awaitAll(connection, layout)));
  }

  /** An ensemble that has lost this generation's data is of no more use than one that is down. */
  public boolean isConnected() {
    return connection.isConnected() && holdsCluster;
  }

  /** Whether every shard has been claimed by the latest run of some node. This reads them all. */
  public boolean isEveryShardOwned() throws InterruptedException {
    return connection.retry(znodes -> {
      znodes.barrier(layout);
      if (!znodes.exists(layout.news(), null)) {
        return false;
      }
      Set<Peer> runs =
          registry.readAll(znodes).stream().map(Registrant::peer).collect(Collectors.toSet());
      return shardRecords.readAll(znodes).stream().allMatch(r -> runs.contains(r.owner()));
    });
  }

  @Override
  public void close() {
    connection.close();
  }

  private Consumer<ShardMetadata> answerTo(Consumer<ShardMetadata> asker) {
    return record -> {
      guard.remember(record);
      loop.execute(() -> asker.accept(record));
    };
  }

  /** Returns the new run's number. */
  private long register(Applicant applicant, LongConsumer beforeCounting)
      throws JoinRefusedException, InterruptedException {
    long token = new SecureRandom().nextLong();
    for (int tries = 1; ; tries++) {
      switch (connection.retry(
          znodes -> registry.register(znodes, applicant, token, beforeCounting))) {
        case Registry.Admitted(Registrant admitted) -> {
          return admitted.run();
        }
        case Registry.Refused(String reason) -> throw new JoinRefusedException(reason);
        case Registry.Forgotten(Rollback rollback) -> {
          connection.retry(znodes -> {
            guard.report(znodes, rollback);
            return rollback;
          });
          throw new JoinRefusedException(rollback.explanation());
        }
        case Registry.Taken(Registrant holder) -> {
          String place = holder.addresses().peerText();
          if (tries == NAME_TRIES_MAX) {
            throw new JoinRefusedException(
                "another process, at %s, is running as node %s; stop it, or give this one another --name"
                    .formatted(place, holder.node()));
          } else if (tries == 1) {
            LOG.info("Waiting to see whether {} still runs at {}", holder.node(), place);
          }
          Thread.sleep(NAME_PAUSE);
        }
      }
    }
  }

  private void watchForLoss(Znodes znodes, PathWatch watch)
      throws KeeperException, InterruptedException {
    while (true) {
      holdsCluster = znodes.exists(layout.shards(), watch);
      if (!holdsCluster) {
        LOG.error(
            "The coordinator no longer holds this cluster's data, so no shard can change owner."
                + " See \"Rebuilding the coordinator\" in the runbook");
      }
      watch.await();
    }
  }

  private Optional<Addresses> addressesOf(NodeId node) {
    return directory
        .find(node)
        .map(Registrant::addresses)
        .filter(it -> !it.equals(Addresses.UNKNOWN));
  }

  /** Rule D1. The roster is a hint, but neighbours are read fresh: reaching them must not wait. */
  private List<ShardMetadata> readAtStart(Znodes znodes, Applicant applicant)
      throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    Set<Integer> shards = shardRecords.shardsOf(znodes, applicant.node(), null);
    shards.addAll(applicant.shardsHeld());
    List<ShardMetadata> records = shardRecords.readAll(znodes, shards);
    subscriber.catchUp(
        znodes,
        null,
        bulletin -> {
          bulletin.nodes().forEach(directory::learn);
          mapAtStart.addAll(bulletin.shards());
        });
    var neighbours = new TreeSet<>(Set.of(applicant.node()));
    records.forEach(record -> neighbours.addAll(record.members()));
    registry.readAll(znodes, neighbours).forEach(directory::learn);
    return records;
  }
}
