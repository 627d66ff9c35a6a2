package dev.holdfast.replication.shard;

import dev.holdfast.replication.Event;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the epoch, and fences the voters (T2) until it knows whose log to take (T3). If a better
 * log goes on from where its own ends, it fetches the rest, which needs no coordinator. If the two
 * have parted, or the rest is no longer in memory, it invites that voter to claim in its turn.
 */
final class Claimant implements Role {
  private final Replica replica;
  private final Host host;
  private final long beganAt;
  private final SortedMap<NodeId, Answer> answers = new TreeMap<>();

  private long fencedAt;
  private boolean syncRequested;
  private boolean synced;

  /** The voter whose entries are awaited, and since when. */
  private @Nullable NodeId lender;

  private long fetchedAt;

  private record Answer(Peer from, Message.Promise promise) {
    Report report() {
      return new Report(from.replica(), promise.history().getFirst(), promise.trust());
    }
  }

  Claimant(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    beganAt = host.now();
  }

  @Override
  public void begin() {
    replica.report(Event.Kind.CLAIMED);
    fence();
    syncOwnLog();
  }

  @Override
  public void onMessage(Peer from, Message.AboutShard message) {
    if (message instanceof Message.Promise promise) {
      answers.put(from.node(), new Answer(from, promise));
      choose();
    } else if (message instanceof Message.Tail tail && from.node().equals(lender)) {
      onTail(from.node(), tail);
    }
  }

  @Override
  public void onNewRun(Peer peer) {
    answers.remove(peer.node());
  }

  @Override
  public void tick() {
    if (host.hasPassed(4 * host.settings.silenceNanos(), beganAt)) {
      abandon(null);
      return;
    }
    syncOwnLog();
    if (lender != null && host.hasPassed(host.settings.retryNanos(), fetchedAt)) {
      // It may have died since it answered. If not, it will answer the next fence.
      answers.remove(lender);
      lender = null;
      choose();
    } else if (host.hasPassed(host.settings.retryNanos(), fencedAt)) {
      fence();
    }
  }

  @Override
  public boolean isInCharge() {
    return true;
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
    if (!synced || !replica.hasRole(this)) {
      return;
    }
    ShardRecord record = replica.record();
    LogPoint end = replica.copy.log().endPoint();
    var reports = new ArrayList<Report>();
    reports.add(new Report(host.self.replica(), end, replica.copy.trust()));
    answers.values().forEach(answer -> reports.add(answer.report()));
    Report best = Takeover.best(record, reports);
    if (Takeover.allows(end, record, reports, host.roster())) {
      var owner = new Owner(replica);
      replica.become(owner);
      answers.values().forEach(answer -> owner.onMessage(answer.from(), answer.promise()));
    } else if (lender == null && Takeover.allows(best.end(), record, reports, host.roster())) {
      lender = best.from().node();
      fetchedAt = host.now();
      host.send(lender, new Message.Fetch(replica.shard(), replica.epoch(), end));
    }
  }

  /** The log only grows, into a prefix of another voter's, and no earlier owner is told that. */
  private void onTail(NodeId from, Message.Tail tail) {
    if (!tail.previous().equals(replica.copy.log().endPoint())) {
      return;
    }
    lender = null;
    if (tail.entries().isEmpty()) {
      abandon(from);
      return;
    }
    tail.entries().forEach(replica.copy::append);
    synced = false;
    syncRequested = false;
    syncOwnLog();
  }

  /** Gives up this epoch for good, and asks {@code better}, if any, to claim the next. */
  private void abandon(@Nullable NodeId better) {
    replica.report(Event.Kind.CLAIM_ABANDONED);
    replica.become(new Follower(replica));
    if (better != null) {
      host.send(better, new Message.Invite(replica.record()));
    }
  }
}
