package dev.holdfast.replication.cluster;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the coordinator knows of a shard. It changes only by compare-and-set, so any copy,
 * wherever it came from, is true of some moment, and the one with the higher version is newer.
 *
 * @param version 0 at first and after a rebuild, and one higher with each change
 * @param epoch 0 until the first claim
 * @param owner the run that claimed {@code epoch}, if any did
 * @param voters the replicas whose majority commits a write
 * @param planned the voters to be, while newcomers are seeded as learners (C1); otherwise empty
 * @param next the voters to be, while a majority of both sets is needed (C2); otherwise empty
 * @param waiver an operator has agreed to go on from the log that ends here, or a better one (D4)
 * @param lossEpoch the last epoch that began so, or 0. What was committed before it may be gone.
 * @param provisional a rebuild made the record, and no owner has been established under it. It may
 *     name the wrong voters, so it is no reason to forget a record or to delete a copy (R6).
 * @param forks the latest that owners have noted, newest first (D10)
 */
public record ShardMetadata(
    int shard,
    long version,
    long epoch,
    @Nullable Peer owner,
    List<ReplicaId> voters,
    List<ReplicaId> planned,
    List<ReplicaId> next,
    @Nullable LogPoint waiver,
    long lossEpoch,
    boolean provisional,
    List<Fork> forks) {
  /** Every node keeps every record, so older forks are forgotten. */
  public static final int FORKS_MAX = 8;

  private static final int NO_WAIVER = 0;

  /** Only earlier builds wrote this. */
  private static final int WAIVER_OF_ANY_LOG = 1;

  private static final int WAIVER = 2;

  /** Is added to the waiver's tag, so that the records of earlier builds read as they are. */
  private static final int HAS_FORKS = 4;

  /** A new shard's record. The first voter gets the first chance to claim it. */
  public static ShardMetadata initial(int shard, List<ReplicaId> voters) {
    return new ShardMetadata(
        shard, 0, 0, null, List.copyOf(voters), List.of(), List.of(), null, 0, false, List.of());
  }

  /** T1. */
  public ShardMetadata claimedBy(Peer candidate) {
    return new ShardMetadata(
        shard,
        version + 1,
        epoch + 1,
        candidate,
        voters,
        planned,
        next,
        waiver,
        lossEpoch,
        provisional,
        forks);
  }

  /** D10. */
  public ShardMetadata noting(Fork fork) {
    List<Fork> latest = Stream.concat(Stream.of(fork), forks.stream()).limit(FORKS_MAX).toList();
    return new ShardMetadata(
        shard,
        version + 1,
        epoch,
        owner,
        voters,
        planned,
        next,
        waiver,
        lossEpoch,
        provisional,
        latest);
  }

  /** C1; an empty plan calls the change off. */
  public ShardMetadata planning(List<ReplicaId> plan) {
    return with(voters, List.copyOf(plan), List.of());
  }

  /** C2. */
  public ShardMetadata joint() {
    return with(voters, List.of(), planned);
  }

  /** C3. */
  public ShardMetadata settled() {
    return with(next, List.of(), List.of());
  }

  /** Gives a node's seat to its new disk, which has caught up (D3). */
  public ShardMetadata reseated(ReplicaId successor) {
    return with(reseat(voters, successor), reseat(planned, successor), reseat(next, successor));
  }

  /** The disk to which {@code proposed} gives its node's seat, if that is all that it changes. */
  public Optional<ReplicaId> successorIn(ShardMetadata proposed) {
    return proposed
        .seats()
        .filter(disk -> awaitsReseating(disk) && proposed.equals(reseated(disk)))
        .findFirst();
  }

  /** Whether a seat of this disk's node names another disk. */
  public boolean awaitsReseating(ReplicaId disk) {
    return seats().anyMatch(seat -> seat.node().equals(disk.node()) && !seat.equals(disk));
  }

  /** Uses up a version, so that a change which has been refused can never be written. */
  public ShardMetadata unchanged() {
    return with(voters, planned, next);
  }

  /**
   * D4: fences any owner, and lets {@code survivors} go on with the best log among them.
   *
   * @param best where that log ends. To go on with less would be another loss.
   */
  public ShardMetadata acceptingLoss(List<ReplicaId> survivors, LogPoint best) {
    return new ShardMetadata(
        shard,
        version + 1,
        epoch + 1,
        null,
        List.copyOf(survivors),
        List.of(),
        List.of(),
        best,
        epoch + 1,
        provisional,
        forks);
  }

  public boolean lossAccepted() {
    return waiver != null;
  }

  /** Whether an established owner must write {@link #recovered} before it serves. */
  public boolean isRecovering() {
    return lossAccepted() || provisional;
  }

  /** Ends the operator's waiver, so that it cannot excuse a later loss, and confirms a rebuild. */
  public ShardMetadata recovered() {
    return new ShardMetadata(
        shard, version + 1, epoch, owner, voters, planned, next, null, lossEpoch, false, forks);
  }

  /**
   * R4 and R5: this record as the first of a new generation. A seat whose disk has not reported is
   * emptied, since that disk may hold a newer record than this one. An operator's waiver ends,
   * since the shard may have recovered, and served, without any disk's having heard of it. A plan
   * that counts on such a seat is called off, since it could give a majority to nodes that run
   * without their volumes (R6). The forks go, since they may be those of a second history (D7).
   */
  public ShardMetadata rebuilt(Generation generation, Predicate<ReplicaId> hasReported) {
    UnaryOperator<List<ReplicaId>> checked =
        seats ->
            seats.stream()
                .map(s -> hasReported.test(s) ? s : new ReplicaId(s.node(), ReplicaId.NO_DISK))
                .toList();
    return new ShardMetadata(
        shard,
        0,
        generation.floor(),
        null,
        checked.apply(voters),
        planned.stream().allMatch(hasReported) ? planned : List.of(),
        checked.apply(next),
        null,
        lossEpoch,
        true,
        List.of());
  }

  /** The voters, with {@code newcomer} in the seat of {@code leaving}'s node. */
  public List<ReplicaId> votersWith(ReplicaId newcomer, ReplicaId leaving) {
    return voters.stream().map(v -> v.node().equals(leaving.node()) ? newcomer : v).toList();
  }

  /** Each set of which a majority is needed. */
  public List<List<ReplicaId>> electorates() {
    return next.isEmpty() ? List.of(voters) : List.of(voters, next);
  }

  /** The nodes that have a vote, in order of preference. */
  public List<NodeId> electors() {
    return nodes(voters, next, List.of());
  }

  /** Every node that keeps a copy, learners included. The coordinator indexes shards by these. */
  public List<NodeId> members() {
    return nodes(voters, next, planned);
  }

  public Stream<ReplicaId> seats() {
    return Stream.of(voters, next, planned).flatMap(List::stream);
  }

  /**
   * Whether this is {@code earlier}, or changes within one generation can have made it from that.
   * Each change raises the version, none lowers the epoch, and an epoch has one owner (D7).
   */
  public boolean mayFollow(ShardMetadata earlier) {
    if (version <= earlier.version) {
      return equals(earlier);
    }
    return epoch > earlier.epoch
        || (epoch == earlier.epoch && Objects.equals(owner, earlier.owner));
  }

  public boolean isOfGenerationOf(ShardMetadata other) {
    return Generation.numberOf(epoch) == Generation.numberOf(other.epoch);
  }

  public boolean isChanging() {
    return !planned.isEmpty() || !next.isEmpty();
  }

  public static ShardMetadata read(Decoder in) {
    int shard = in.count();
    long version = in.number();
    long epoch = in.number();
    Peer owner = in.flag() ? Peer.read(in) : null;
    List<ReplicaId> voters = in.list(ReplicaId::read);
    List<ReplicaId> planned = in.list(ReplicaId::read);
    List<ReplicaId> next = in.list(ReplicaId::read);
    int tag = in.tag();
    return new ShardMetadata(
        shard,
        version,
        epoch,
        owner,
        voters,
        planned,
        next,
        readWaiver(tag & ~HAS_FORKS, in),
        in.number(),
        in.flag(),
        (tag & HAS_FORKS) == 0 ? List.of() : in.list(Fork::read));
  }

  public void write(Encoder out) {
    out.number(shard).number(version).number(epoch).flag(owner != null);
    if (owner != null) {
      owner.write(out);
    }
    out.list(voters, ReplicaId::write).list(planned, ReplicaId::write).list(next, ReplicaId::write);
    out.tag((waiver == null ? NO_WAIVER : WAIVER) | (forks.isEmpty() ? 0 : HAS_FORKS));
    if (waiver != null) {
      waiver.write(out);
    }
    out.number(lossEpoch).flag(provisional);
    if (!forks.isEmpty()) {
      out.list(forks, Fork::write);
    }
  }

  private static @Nullable LogPoint readWaiver(int tag, Decoder in) {
    return switch (tag) {
      case NO_WAIVER -> null;
      case WAIVER_OF_ANY_LOG -> LogPoint.ORIGIN;
      case WAIVER -> LogPoint.read(in);
      default -> throw new MalformedException("unknown kind of waiver");
    };
  }

  private ShardMetadata with(
      List<ReplicaId> voters, List<ReplicaId> planned, List<ReplicaId> next) {
    return new ShardMetadata(
        shard,
        version + 1,
        epoch,
        owner,
        voters,
        planned,
        next,
        waiver,
        lossEpoch,
        provisional,
        forks);
  }

  private static List<ReplicaId> reseat(List<ReplicaId> seats, ReplicaId successor) {
    return seats.stream().map(s -> s.node().equals(successor.node()) ? successor : s).toList();
  }

  /** Plain loops, since heartbeats and every look at the whole map ask for this. */
  private static List<NodeId> nodes(
      List<ReplicaId> first, List<ReplicaId> second, List<ReplicaId> third) {
    var nodes = new ArrayList<NodeId>(first.size());
    for (List<ReplicaId> seats : List.of(first, second, third)) {
      for (ReplicaId seat : seats) {
        if (!nodes.contains(seat.node())) {
          nodes.add(seat.node());
        }
      }
    }
    return Collections.unmodifiableList(nodes);
  }
}
