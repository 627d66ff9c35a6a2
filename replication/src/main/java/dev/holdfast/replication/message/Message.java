package dev.holdfast.replication.message;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that replicas say to each other. Any of it may be lost, late or repeated. */
public sealed interface Message {
  /** A message about one shard, sent by a replica that knows of no epoch above {@code epoch}. */
  sealed interface AboutShard extends Message {
    int shard();

    long epoch();
  }

  /** A message that carries its sender's record, which the receiver learns before all else. */
  sealed interface WithRecord extends AboutShard {
    ShardMetadata record();

    @Override
    default int shard() {
      return record().shard();
    }

    @Override
    default long epoch() {
      return record().epoch();
    }
  }

  /**
   * The sender is alive and well, and really serves these of the receiver's shards.
   *
   * @param outOfMemoryRun the sender's previous run if that ran out of heap, and otherwise 0
   */
  record Heartbeat(List<Serving> serving, long outOfMemoryRun) implements Message {}

  /** One line of a heartbeat. */
  record Serving(int shard, long epoch) {}

  /** The sender should be given no more work for this long. */
  record OnProbation(long nanosLeft) implements Message {}

  /** How busy the sender expects some shards to be in all, for the balancer. */
  record Load(List<ShardLoad> shards) implements Message {}

  /** The writes that enter at the sender for its busiest shards, for the balancer to add up. */
  record Demand(List<ShardLoad> shards) implements Message {}

  /** One line of a report of load. */
  record ShardLoad(int shard, long writesPerSecond) {}

  /** The balancer proposes other voters to the owner. It lapses when the record changes. */
  record Move(ShardMetadata record, List<ReplicaId> voters) implements WithRecord {}

  /** The balancer proposes a successor to the owner. It lapses when the record changes. */
  record HandOver(ShardMetadata record, NodeId successor) implements WithRecord {}

  /** The record has changed. This is also how a message from an old epoch is rejected. */
  record MetadataUpdate(ShardMetadata record) implements WithRecord {}

  /** The sender has lost the owner, and would report this in a takeover. */
  record PreVote(ShardMetadata record, LogPoint end, Trust trust) implements WithRecord {}

  /**
   * The percentage of its cores that the sender could give a busy shard. A follower keeps telling
   * its owner, and tells the other voters before each {@link PreVote}.
   *
   * @param percent ranks it among the other followers
   * @param cpuPercent the same before its passing flaws, to compare with what the owner gets
   */
  record Offer(int shard, long epoch, int percent, int cpuPercent) implements AboutShard {
    public static final int LINK_VERSION = 17;
  }

  /** Whoever holds the epoch asks the receiver to claim the next. */
  record TimeoutNow(ShardMetadata record) implements WithRecord {}

  /** T2. An owner also sends it whenever it does not know where a follower's log stands. */
  record Fence(ShardMetadata record) implements WithRecord {}

  /**
   * Answers a fence.
   *
   * @param version of the newest record that the sender has seen
   * @param incarnation tells this copy from any that the sender's run held and dropped before
   * @param history of a log that is synced to its end
   */
  record Promise(
      int shard, long epoch, long version, long incarnation, List<LogPoint> history, Trust trust)
      implements AboutShard {}

  /** D11. The coordinator does not answer the sender, which asks the receiver to read its note. */
  record ReadNote(int shard, long epoch) implements AboutShard {
    /** The first that has this message and {@link Note}. */
    public static final int LINK_VERSION = 11;
  }

  /** The receiver's note of progress, if it has one, as read after that epoch was claimed. */
  record Note(int shard, long epoch, @Nullable Progress progress) implements AboutShard {}

  /** T3. A candidate whose log ends at {@code end} asks a voter with a better one for the rest. */
  record Fetch(int shard, long epoch, LogPoint end) implements AboutShard {}

  /**
   * Answers a fetch. It has no entries if the sender has none that follow that point.
   *
   * @param base the entries up to here are only in the sender's store
   */
  record Tail(int shard, long epoch, LogPoint previous, long base, List<Entry> entries)
      implements AboutShard {}

  /**
   * T3. A candidate whose log ends before a voter's base asks that voter for a snapshot. It keeps
   * asking, and the voter begins one or goes on with the one that it has begun.
   */
  record FetchSnapshot(int shard, long epoch, Addressee to) implements AboutShard {}

  /**
   * A member asks a donor for a snapshot. It keeps asking, as for a {@link FetchSnapshot}.
   *
   * @param through the snapshot must reach this entry, since the owner may keep no earlier ones
   * @param isUrgent whether the shard's writes wait for it
   */
  record Donate(int shard, long epoch, Addressee to, long through, boolean isUrgent)
      implements AboutShard {}

  /**
   * An owner has a member send {@code request} to a donor, unless it is fetching a snapshot
   * already. With no donor, it only asks whether that is so.
   */
  record CopyFrom(@Nullable NodeId donor, Donate request) implements AboutShard {
    @Override
    public int shard() {
      return request.shard();
    }

    @Override
    public long epoch() {
      return request.epoch();
    }
  }

  /**
   * How a member's snapshot from a donor stands.
   *
   * @param through the snapshot reaches at least this entry
   */
  record CopyStatus(
      int shard, long epoch, long incarnation, long through, long takenBytes, Stage stage)
      implements AboutShard {
    /** It is written by position. */
    public enum Stage {
      TAKING,
      /** The last part has come. */
      INSTALLING,
      /** Installed, given up or never begun. The numbers say nothing. */
      OVER
    }
  }

  /** Names the copy that a message is meant for: an owner's beliefs about one fit no other. */
  record Addressee(long run, long incarnation) {}

  /**
   * The entries that follow {@code previous}. With none, it asks for an acknowledgment.
   *
   * @param retainAfter some replica may still need the entries after this
   * @param round to be echoed (G3)
   * @param trustAt where the owner's log ended when it first heard from the addressee (D3)
   * @param isAwaited false if a majority has it already, so that its sync and its answer may wait
   *     for others to share
   */
  record Append(
      int shard,
      long epoch,
      Addressee to,
      LogPoint previous,
      List<Entry> entries,
      long committed,
      long retainAfter,
      long round,
      long trustAt,
      boolean isAwaited)
      implements AboutShard {}

  /**
   * The owner's log is synced here through {@code position}, and {@code round} has arrived.
   *
   * @param mark the highest committed position that has arrived in an append with no entries. One
   *     that comes with entries is acknowledged with them.
   */
  record Ack(
      int shard, long epoch, long incarnation, long position, long round, long mark, Trust trust)
      implements AboutShard {}

  /** The owner's writes take too long to reach a majority, so another voter may do better. */
  record Lagging(int shard, long epoch) implements AboutShard {}

  /** An append did not fit: something before it went missing. */
  record AppendRejected(int shard, long epoch) implements AboutShard {}

  /**
   * Rows to stage, in order.
   *
   * @param isOnCredit whether it costs repair credit, as it does unless live writes have paid for
   *     it or the shard is waiting. The first part of an offer (F2) always does
   * @param last on the final part, the point that the staged state has reached
   * @param isQuery it has no rows, and only asks after the part that went before it on its link
   */
  record SnapshotPart(
      int shard,
      long epoch,
      Addressee to,
      long transfer,
      long sequence,
      byte[] rows,
      boolean isOnCredit,
      @Nullable LogPoint last,
      boolean isQuery)
      implements AboutShard {
    public static final int QUERY_LINK_VERSION = 11;

    public SnapshotPart asQuery() {
      return new SnapshotPart(
          shard, epoch, to, transfer, sequence, new byte[0], isOnCredit, last, true);
    }

    /** A donor repeats a part under whichever epoch has come since. */
    public SnapshotPart inEpoch(long present) {
      return new SnapshotPart(
          shard, present, to, transfer, sequence, rows, isOnCredit, last, isQuery);
    }
  }

  /**
   * The part is staged (and if it was the final one, installed), and the next may come.
   *
   * @param isMissing in answer to a query, it says instead that the part must be sent again
   */
  record SnapshotReceipt(int shard, long epoch, long transfer, long sequence, boolean isMissing)
      implements AboutShard {
    public static final int REFUSAL_LINK_VERSION = 18;

    /** The sequence of no part. */
    private static final long REFUSED = Long.MAX_VALUE;

    /** The receiver has thrown the whole snapshot away, for want of room. */
    public static SnapshotReceipt refusal(int shard, long epoch, long transfer) {
      return new SnapshotReceipt(shard, epoch, transfer, REFUSED, true);
    }

    public boolean refuses(long someTransfer) {
      return transfer == someTransfer && sequence == REFUSED;
    }
  }
}
