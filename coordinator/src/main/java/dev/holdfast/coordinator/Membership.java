package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Coordinator;
import dev.holdfast.replication.recovery.Progress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** All that ties a node to one cluster: it can reach no peer that this does not name. */
public interface Membership extends Coordinator {
  String clusterId();

  Generation generation();

  /** The last run that has been counted on a disk, read fresh. */
  Optional<Peer> lastRunOn(ReplicaId disk) throws InterruptedException;

  /** What a run on that disk last gave to {@link #noteProgress}, read fresh. */
  Optional<Progress> progressOn(ReplicaId disk) throws InterruptedException;

  /**
   * Registers one more run of a node, and waits until the cluster's shards have been placed.
   *
   * @param beforeCounting is told a run's number before each attempt to count it (D9)
   */
  Registration join(Applicant applicant, LongConsumer beforeCounting)
      throws JoinRefusedException, InterruptedException;

  /** Starts the hints: the whole map and roster at once, and changes from then on. */
  void follow(Consumer<ShardMetadata> onRecord, Consumer<Roster> onRoster);

  /** Where a node serves its peers, if that is known. It never blocks. */
  @Nullable InetSocketAddress peerAddress(NodeId node);

  /** Where a node serves clients, if that is known. It never blocks. */
  @Nullable InetSocketAddress httpAddress(NodeId node);

  /** Every node that has been heard of, in order of name. It never blocks. */
  List<Member> members();
}
