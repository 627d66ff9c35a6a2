package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.cluster.Fork;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the epoch, and fences the voters (T2) until it knows whose log to take (T3). If that is
 * another's, it catches up with it through a {@link LogFetcher}, which needs no coordinator. Only
 * if the two have parted does it give up, and have that voter named as the next candidate.
 */
final class Candidate implements Role {
  /**
   * A claim that gets nowhere for this many silences is overdue. It is then no longer announced,
   * and is given up once a voter is ready for another. One that is still syncing its promise is
   * not.
   */
  private static final int TIMEOUT = 4;

  private static final int DOUBLINGS_MAX = 4;

  private final Replica replica;
  private final Host host;
  private final SortedMap<NodeId, Answer> answers = new TreeMap<>();

  private long tickedAt;
  private long progressAt;
  private long fencedAt;
  private boolean syncRequested;
  private boolean synced;
  private long copyingNanos;
  private int copiesGivenUp;
  private boolean hasGivenUpATail;

  private @Nullable LogFetcher fetcher;
  private @Nullable NodeId lastLogSource;

  private record Answer(Peer from, Message.Promise promise) {
    Report report() {
      return new Report(from.replica(), promise.history().getFirst(), promise.trust());
    }
  }

  Candidate(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    tickedAt = host.now();
    progressAt = tickedAt;
  }

  @Override
  public void begin() {
    replica.report(ReplicaEvent.Kind.CLAIMED);
    fence();
    syncOwnLog();
  }

  @Override
  public void onMessage(Peer from, Message.AboutShard message) {
    if (message instanceof Message.Promise promise) {
      answers.put(from.node(), new Answer(from, promise));
      choose();
    } else if (message instanceof Message.PreVote && isOverdue()) {
      abandon();
    } else if (fetcher != null && from.node().equals(fetcher.logSource())) {
      fetcher.onMessage(message);
    }
  }

  @Override
  public void onNewRun(Peer peer) {
    answers.remove(peer.node());
    if (fetcher != null && peer.node().equals(fetcher.logSource())) {
      stopBorrowing();
    }
  }

  @Override
  public void tick() {
    if (fetcher != null && fetcher.isCopying()) {
      progressAt = host.now();
      copyingNanos += host.now() - tickedAt;
    } else if (fetcher != null && fetcher.isReceivingTail()) {
      progressAt = host.now();
    }
    tickedAt = host.now();
    if (copyingNanos == 0 && host.hasPassed(timeoutNanos(DOUBLINGS_MAX), progressAt)) {
      abandon();
      return;
    }
    if (copyingNanos > 0 && host.hasPassed(timeoutNanos(0), progressAt)) {
      // A copy decides only while the coordinator is away, when no other claim could follow this
      // one. So it is kept, and any voter that can make another after all is asked to.
      progressAt = host.now();
      host.sendToOthers(replica.record().electors(), new Message.TimeoutNow(replica.record()));
    }
    syncOwnLog();
    if (fetcher != null) {
      fetcher.tick();
    }
    if (fetcher != null && fetcher.isOverdue()) {
      // The log's source may have died since it answered. If not, it will answer the next fence.
      answers.remove(fetcher.logSource());
      copiesGivenUp += fetcher.hasBegunToCopy() ? 1 : 0;
      hasGivenUpATail |= !fetcher.hasBegunToCopy();
      stopBorrowing();
      choose();
    } else if (host.hasPassed(host.settings.retryNanos(), fencedAt)) {
      fence();
      choose(); // The operator may have declared a silent voter lost.
    }
  }

  @Override
  public void checkInvariants() {
    Invariant.check(
        replica.copy.log().endPoint().epoch() < replica.epoch(),
        "an epoch has entries before it has an owner");
    Invariant.check(!answers.containsKey(host.self.node()), "a candidate counts itself twice");
  }

  @Override
  public boolean isInCharge() {
    return !isOverdue();
  }

  @Override
  public void end() {
    stopBorrowing();
  }

  /** How long snapshots have been arriving for this claim, those that were given up included. */
  long copyingNanos() {
    return copyingNanos;
  }

  int copiesGivenUp() {
    return copiesGivenUp;
  }

  boolean hasGivenUpATail() {
    return hasGivenUpATail;
  }

  /**
   * Whether the log of some other voter that is up would satisfy T3, with no word from this one.
   */
  boolean canDoWithout(NodeId voter) {
    List<Report> reports = reports();
    reports.removeIf(report -> report.from().node().equals(voter));
    return reports.stream()
        .filter(report -> host.liveness.isUp(report.from().node()))
        .anyMatch(
            report -> Takeover.allows(report.end(), replica.record(), reports, host.roster()));
  }

  /** The log has come nearer to the best one. It counts once it is synced. */
  void onBorrowed() {
    if (replica.hasRole(this)) {
      lastLogSource = fetcher == null ? null : fetcher.logSource();
      stopBorrowing();
      progressAt = host.now();
      synced = false;
      syncRequested = false;
      syncOwnLog();
    }
  }

  /**
   * Gives the next epoch to a voter with a better log. Only one of the two may be able to reach the
   * coordinator, so both ask it for the same record.
   */
  void giveWayTo(NodeId better) {
    ShardMetadata record = replica.record();
    Answer answer = answers.get(better);
    abandon();
    host.send(better, new Message.TimeoutNow(record));
    if (answer != null) {
      replica.propose(
          record.claimedBy(answer.from()),
          () -> host.send(better, new Message.MetadataUpdate(replica.record())));
    }
  }

  /** Each epoch that has had no owner doubles the time, since some voters' syncs may be slow. */
  private boolean isOverdue() {
    long lastOwned =
        Math.max(replica.copy.log().endPoint().epoch(), Generation.floorOf(replica.epoch()));
    return copyingNanos == 0
        && host.hasPassed(timeoutNanos(replica.epoch() - lastOwned - 1), progressAt);
  }

  private long timeoutNanos(long doublings) {
    return (TIMEOUT * host.settings.silenceNanos()) << Math.clamp(doublings, 0, DOUBLINGS_MAX);
  }

  /** Gives up this epoch for good. */
  private void abandon() {
    replica.report(ReplicaEvent.Kind.CLAIM_ABANDONED);
    replica.become(new Follower(replica));
  }

  private void fence() {
    fencedAt = host.now();
    var silent = replica.record().electors().stream().filter(n -> !answers.containsKey(n)).toList();
    host.sendToOthers(silent, new Message.Fence(replica.record()));
  }

  private void syncOwnLog() {
    if (!syncRequested && !replica.copy.isInstalling()) {
      syncRequested = true;
      replica.copy.afterSync(() -> {
        synced = true;
        choose();
      });
    }
  }

  private void choose() {
    if (!synced || replica.copy.isInstalling() || !replica.hasRole(this)) {
      return;
    }
    if (!replica.rewindCheck.mayReport(this::choose)) {
      return;
    }
    ShardMetadata record = replica.record();
    LogPoint end = replica.copy.log().endPoint();
    List<Report> reports = reports();
    Report best = Takeover.best(record, reports);
    if (Takeover.allows(end, record, reports, host.roster())) {
      replica.onOwnerProven();
      if (record.lossAccepted()) {
        record.forks().forEach(this::cutDiscardedTail);
      }
      boolean forks = end.position() > 0 && Takeover.proves(end, record, reports, host.roster());
      var owner = new Owner(replica, forks ? new Fork(end, record.epoch()) : null);
      replica.become(owner);
      answers.values().forEach(answer -> owner.onMessage(answer.from(), answer.promise()));
    } else if (fetcher == null && Takeover.allows(best.end(), record, reports, host.roster())) {
      fetcher = new LogFetcher(replica, this, logSourceOf(best));
      fetcher.begin();
    }
  }

  /**
   * D10. An old disk may hold entries that a takeover has discarded since. If they came back, their
   * messages would be numbered below some that have been accepted, and would pass for repeats.
   */
  private void cutDiscardedTail(Fork fork) {
    ShardLog log = replica.copy.log();
    if (log.endPoint().epoch() < fork.epoch()
        && log.contains(fork.after())
        && fork.after().position() >= replica.copy.committed()) {
      replica.copy.truncateAfter(fork.after().position());
    }
  }

  /**
   * Only the last log's source has kept the entries after its snapshot. Another would send a
   * second.
   */
  private NodeId logSourceOf(Report best) {
    Answer last = lastLogSource == null ? null : answers.get(lastLogSource);
    boolean asGood = last != null && last.report().end().equals(best.end());
    return last != null && asGood ? last.from().node() : best.from().node();
  }

  private List<Report> reports() {
    var reports = new ArrayList<Report>();
    reports.add(
        new Report(
            host.self.replica(), replica.copy.log().endPoint(), replica.rewindCheck.trust()));
    answers.values().forEach(answer -> reports.add(answer.report()));
    return reports;
  }

  private void stopBorrowing() {
    if (fetcher != null) {
      fetcher.stop();
      fetcher = null;
    }
  }
}
