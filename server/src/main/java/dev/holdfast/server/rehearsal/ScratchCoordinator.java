package dev.holdfast.server.rehearsal;

import dev.holdfast.coordinator.Applicant;
import dev.holdfast.coordinator.Membership;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Copysets;
import dev.holdfast.replication.recovery.Progress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of a throw-away cluster, in memory. Its nodes know only each other's addresses,
 * and its id is no real cluster's, so a real node would refuse their links even if they met.
 */
public final class ScratchCoordinator {
  private static final int SHARDS = 12;

  private final String id = "rehearsal-" + UUID.randomUUID();
  private final int nodes;
  private final Map<NodeId, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<NodeId, Member> members = new TreeMap<>();
  private final List<ShardMetadata> records = new ArrayList<>();
  private final List<Consumer<ShardMetadata>> followers = new ArrayList<>();
  private final CompletableFuture<List<ShardMetadata>> placed = new CompletableFuture<>();

  /** Any node's will do, since it only has to travel. */
  private volatile @Nullable Progress lastNote;

  /** Each of the {@code nodes} has a replica of every shard. */
  public ScratchCoordinator(int nodes) {
    this.nodes = nodes;
  }

  /** One node's side of it, whose callbacks run on {@code loop}. */
  public Membership membership(Executor loop) {
    return new Side(loop);
  }

  public void advertise(NodeId node, InetSocketAddress peer) {
    addresses.put(node, peer);
  }

  /** Fails the nodes that wait for one that will never join. */
  public void abandon(Throwable cause) {
    placed.completeExceptionally(cause);
  }

  private synchronized void register(Member member) {
    members.put(member.node(), member);
    if (members.size() == nodes) {
      records.addAll(Copysets.place(members.values(), SHARDS, nodes));
      placed.complete(List.copyOf(records));
    }
  }

  private synchronized List<Member> everyone() {
    return List.copyOf(members.values());
  }

  private synchronized void addFollower(Consumer<ShardMetadata> follower) {
    followers.add(follower);
    records.forEach(follower);
  }

  private synchronized ShardMetadata read(int shard) {
    return records.get(shard);
  }

  private synchronized ShardMetadata replace(ShardMetadata proposed) {
    if (read(proposed.shard()).version() + 1 == proposed.version()) {
      records.set(proposed.shard(), proposed);
      followers.forEach(follower -> follower.accept(proposed));
    }
    return read(proposed.shard());
  }

  private final class Side implements Membership {
    private final Executor loop;

    Side(Executor loop) {
      this.loop = loop;
    }

    @Override
    public Generation generation() {
      return Generation.FIRST;
    }

    @Override
    public String clusterId() {
      return id;
    }

    @Override
    public Optional<Peer> lastRunOn(ReplicaId disk) {
      return Optional.empty();
    }

    @Override
    public Optional<Progress> progressOn(ReplicaId disk) {
      return Optional.empty();
    }

    @Override
    public void noteProgress(Progress progress) {
      lastNote = progress;
    }

    @Override
    public void fetchReceipt(Progress progress, Runnable done) {
      loop.execute(done);
    }

    @Override
    public void readNote(NodeId node, Consumer<Optional<Progress>> done) {
      loop.execute(() -> done.accept(Optional.ofNullable(lastNote)));
    }

    @Override
    public boolean hasForgotten(Progress note) {
      return false; // No throw-away node is resumed from a snapshot.
    }

    @Override
    public Registration join(Applicant applicant, LongConsumer beforeCounting) {
      var replica = new ReplicaId(applicant.node(), applicant.disk());
      register(new Member(replica, applicant.zone(), Member.State.ACTIVE));
      List<ShardMetadata> first = placed.join();
      var self = new Peer(applicant.node(), applicant.disk(), 1);
      return new Registration(self, 0, 0, true, generation(), SHARDS, Roster.of(everyone()), first);
    }

    @Override
    public void follow(Consumer<ShardMetadata> onRecord, Consumer<Roster> onRoster) {
      addFollower(record -> loop.execute(() -> onRecord.accept(record)));
    }

    @Override
    public @Nullable InetSocketAddress peerAddress(NodeId node) {
      return addresses.get(node);
    }

    @Override
    public @Nullable InetSocketAddress httpAddress(NodeId node) {
      return null; // A rehearsal's clients are told where to go.
    }

    @Override
    public List<Member> members() {
      return everyone();
    }

    @Override
    public void compareAndSet(ShardMetadata proposed, Consumer<ShardMetadata> settled) {
      ShardMetadata outcome = replace(proposed);
      loop.execute(() -> settled.accept(outcome));
    }

    @Override
    public void confirmStart(Runnable done) {
      loop.execute(done); // No throw-away node starts twice.
    }

    @Override
    public void readFresh(int shard, Consumer<ShardMetadata> done) {
      ShardMetadata record = read(shard);
      loop.execute(() -> done.accept(record));
    }
  }
}
