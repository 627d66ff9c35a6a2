package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Recovery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in one shard. The newest record that it has seen is also its promise: it takes
 * messages from that record's epoch and rejects all from before (T2).
 *
 * <pre>
 * any       ──► Candidate   a newer epoch names this run (T1)
 * any       ──► Follower    a newer epoch names another
 * Candidate ──► Owner       its log has passed T3
 * Candidate ──► Follower    it has given the epoch up, for good
 * </pre>
 */
public final class Replica {
  final Host host;
  final ReplicaLog copy;
  final long incarnation;
  final DonorFetcher fetcher;
  final RewindCheck rewindCheck;
  final Traffic traffic;
  final Ranking ranking;
  private final Donor donor;

  private ShardMetadata record;
  private Role role;
  private long roleEpoch;
  private boolean flushWanted;
  private boolean retired;
  private boolean awake;
  private long stirredAt;
  private long messagedAt;
  private boolean disowned;
  private boolean reading;
  private Neighbours.@Nullable Part announced;

  public Replica(Host host, ShardMetadata record, Recovery.Recovered recovered) {
    this.host = host;
    this.record = record;
    host.keeper().keep(record);
    incarnation = host.nextSerial();
    copy = host.copies.open(record.shard(), recovered, this::onProgress);
    traffic = new Traffic(this);
    ranking = new Ranking(this);
    fetcher = new DonorFetcher(this);
    donor = new Donor(this);
    rewindCheck = new RewindCheck(this);
    role = new Follower(this);
    roleEpoch = record.epoch();
    host.hearings.listenAfresh();
    stir();
    announce();
  }

  public ShardMetadata record() {
    return record;
  }

  /** Whether this node owns the shard, and takes requests for it. */
  public boolean isServing() {
    return !retired && role instanceof Owner owner && owner.isServing();
  }

  public ShardStatus status() {
    List<NodeId> inSync = role instanceof Owner owner ? owner.inSync() : List.of();
    boolean hearsOwner = role instanceof Follower follower && follower.hearsOwner();
    return new ShardStatus(
        record,
        copy.trust(),
        copy.log().endPoint(),
        copy.committed(),
        isServing(),
        inSync,
        hearsOwner);
  }

  /** Whether this node owns the shard, and writes faster than that voter can follow. */
  public boolean hasLeftBehind(NodeId voter) {
    return role instanceof Owner owner && owner.hasLeftBehind(voter);
  }

  /** Whether this node owns the shard, and that member has answered it. */
  public boolean hasBegunWith(NodeId member) {
    return role instanceof Owner owner && owner.hasBegunWith(member);
  }

  /** The copy that this owner is making on a member does not fit there. */
  public void onMisfit(NodeId member) {
    if (role instanceof Owner owner) {
      owner.onMisfit(member);
    }
  }

  /** Begins to move the shard to these voters (C1). False if this node cannot do that now. */
  public boolean move(List<ReplicaId> voters) {
    return role instanceof Owner owner && owner.move(voters);
  }

  /** Begins to give the shard to another voter. False if this node cannot do that now. */
  public boolean handOver(NodeId successor) {
    stir();
    return role instanceof Owner owner && owner.handOver(successor);
  }

  /** Somebody is waiting for the shard, so its snapshots go before those of others. */
  public void hurry() {
    if (role instanceof Owner owner) {
      owner.hurry();
    }
  }

  /** Says, for the operator's sake, what the node made of its disk. */
  public void reportStart() {
    switch (copy.trust()) {
      case TRUSTED -> {}
      case UNPROVEN -> report(ReplicaEvent.Kind.STARTED_UNPROVEN);
      case LOST -> report(ReplicaEvent.Kind.STARTED_LOST);
    }
  }

  public void onRecord(ShardMetadata newer) {
    boolean newEpoch = newer.epoch() > record.epoch();
    boolean newLoss = newer.lossEpoch() != record.lossEpoch() || newer.lossAccepted();
    stir();
    record = newer;
    host.keeper().keep(newer);
    if (newLoss) {
      donor.stop(); // D4: its snapshots may hold writes that have now been given up.
    }
    if (newLoss || host.self.equals(newer.owner())) {
      fetcher.end();
    }
    if (newEpoch) {
      become(host.self.equals(newer.owner()) ? new Candidate(this) : new Follower(this));
    } else {
      role.onRecord();
      announce();
    }
  }

  public void onMessage(Peer from, Message.AboutShard message) {
    stir();
    messagedAt = host.now();
    if (admitEpoch(from, message.epoch())) {
      if (message instanceof Message.Donate request) {
        donor.onRequest(from.node(), request);
      } else if (message instanceof Message.SnapshotReceipt receipt) {
        donor.onReceipt(from.node(), receipt);
      } else if (message instanceof Message.ReadNote request) {
        rewindCheck.onRequest(from.node(), request);
      } else if (message instanceof Message.Note note) {
        rewindCheck.onNote(note);
      }
      role.onMessage(from, message);
    }
  }

  /** Returns whether the line is about this replica's epoch. */
  boolean onServing(Peer from, Message.Serving serving, Hearings.Hearing hearing) {
    if (admitEpoch(from, serving.epoch())) {
      role.onOwnerHeard(hearing);
      return true;
    }
    if (serving.epoch() < epoch()) {
      host.hearings.listenAfresh(); // The news may be lost, and must then be told again.
    }
    return false;
  }

  public long messagedAt() {
    return messagedAt;
  }

  public void onLinkClosed(NodeId node) {
    if (!retired) {
      role.onLinkClosed(node);
      wakeIfNeeded();
    }
  }

  public void onNewRun(Peer peer) {
    donor.stop(peer.node());
    role.onNewRun(peer);
    wakeIfNeeded();
  }

  /**
   * Whether the copy holds writes that were given up as lost, and must make way for an empty one.
   */
  public boolean isDisowned() {
    return disowned;
  }

  /** Ends this node's part, because it is disowned or a newer record leaves it out. */
  public void retire() {
    retired = true;
    announce();
    rewindCheck.stop();
    role.end();
    fetcher.end();
    donor.stop();
  }

  /** Deletes the copy of a replica that has retired. */
  public void drop(Runnable done) {
    host.copies.drop(copy, done);
    report(ReplicaEvent.Kind.COPY_DROPPED);
  }

  /** Ticks a replica that is awake, and says whether it stays so. */
  boolean tick() {
    if (!retired) {
      rewindCheck.advance();
      traffic.tick();
      role.tick();
      donor.advance();
      role.checkInvariants();
      copy.checkInvariants();
    }
    awake = !retired && !isAtRest();
    if (!awake || host.isThronged()) {
      announce();
    }
    return awake;
  }

  /** Ticks a replica that rests, since its {@link Vigil} thinks that it may have work. */
  void lookIn() {
    if (!awake && !retired) {
      role.onWake();
      role.tick();
      announce();
      wakeIfNeeded();
    }
  }

  void wakeIfNeeded() {
    if (!retired && !role.isAtRest()) {
      stir();
    }
  }

  /** Has the node's heartbeats say what is now true of this shard. */
  void announce() {
    Neighbours.Part part = retired ? null : new Neighbours.Part(record, role.isInCharge());
    if (Objects.equals(part, announced)) {
      return;
    }
    if (part == null || announced == null || !part.addsTheSameAs(announced)) {
      if (announced != null) {
        host.neighbours.remove(announced);
      }
      if (part != null) {
        host.neighbours.add(part);
      }
    }
    announced = part;
  }

  /** Whether this node owns the shard, and keeps a crowd waiting. */
  boolean isBehind() {
    return role instanceof Owner owner && owner.isBehind();
  }

  int shard() {
    return record.shard();
  }

  long epoch() {
    return record.epoch();
  }

  Message.Addressee addressee() {
    return new Message.Addressee(host.self.run(), incarnation);
  }

  boolean isAddressee(Message.Addressee to) {
    return to.run() == host.self.run() && to.incarnation() == incarnation;
  }

  /** Whether a callback that {@code asker} left behind may still act. */
  boolean hasRole(Role asker) {
    return role == asker && !retired;
  }

  void become(Role next) {
    boolean isLegal =
        epoch() > roleEpoch
            ? !(next instanceof Owner)
            : role instanceof Candidate && !(next instanceof Candidate);
    Invariant.check(isLegal && !retired, "a change of role that the protocol rules out");
    Invariant.check(
        next instanceof Follower || host.self.equals(record.owner()), "the epoch is another's");
    roleEpoch = epoch();
    Role previous = role;
    role = next;
    host.hearings.listenAfresh();
    rewindCheck.stop();
    previous.end();
    next.begin();
    announce(); // In a throng its tick may come after its followers have given up on it.
  }

  /** R6: to be called before any entry of this epoch's owner goes into the log. */
  void onOwnerProven() {
    if (record.provisional()) {
      host.keeper().keepOwned(record);
    }
  }

  /**
   * D7: whether the coordinator itself has named this node as the epoch's owner, without which
   * nothing in the copy gives way to its log. If not, it is asked, since hints may be lost.
   */
  boolean mayYieldTo(NodeId sender) {
    if (host.map.isEpochVouchedFor(record)) {
      Peer owner = record.owner();
      return owner != null && owner.node().equals(sender);
    }
    readRecord();
    return false;
  }

  /** Has the coordinator show the record, unless it is being asked already. */
  void readRecord() {
    if (!reading) {
      reading = true;
      host.ports
          .coordinator()
          .readFresh(
              shard(),
              fresh -> {
                reading = false;
                host.map.learnFromCoordinator(fresh);
                rewindCheck.advance();
              });
    }
  }

  /** The owner's log lacks what is committed here. Only an accepted loss (D4) excuses that. */
  void disown() {
    Invariant.check(
        copy.log().pointAt(copy.committed()).epoch() < record.lossEpoch(),
        "the owner's log lacks a durable entry");
    disowned = true;
  }

  /** Asks the coordinator for a change, and runs {@code settled} once the outcome is learned. */
  void propose(ShardMetadata proposed, Runnable settled) {
    host.ports
        .coordinator()
        .compareAndSet(
            proposed,
            current -> {
              host.map.learnFromCoordinator(current);
              stir();
              settled.run();
            });
  }

  /** D3: trusts the copy, if it is synced as far as a current owner requires. */
  void trustIf(boolean caughtUp) {
    if (caughtUp) {
      copy.markTrusted(() -> report(ReplicaEvent.Kind.TRUSTED));
    }
  }

  /** Has the replica ticked until it is at rest again. Call it before the event has any effect. */
  void stir() {
    if (!awake) {
      awake = true;
      host.wake(this);
      role.onWake();
    }
    stirredAt = host.now();
  }

  void flushSoon() {
    if (!flushWanted) {
      stir();
      flushWanted = true;
      host.enqueueFlush(this);
    }
  }

  void flush() {
    flushWanted = false;
    if (!retired) {
      role.flush();
      copy.write();
      donor.advance();
    }
  }

  void report(ReplicaEvent.Kind kind) {
    host.report(new ReplicaEvent(kind, shard(), epoch()));
  }

  /** T2: only the promised epoch is heard, and whoever is behind it is told the news. */
  private boolean admitEpoch(Peer from, long theirs) {
    if (theirs < epoch()) {
      host.send(from.node(), new Message.MetadataUpdate(record));
    }
    return theirs == epoch();
  }

  /** A check that is still wanted is asked for again, which stirs the replica. */
  private boolean isAtRest() {
    return !flushWanted
        && role.isAtRest()
        && donor.isIdle()
        && (!rewindCheck.isWaiting() || host.hasPassed(host.settings.silenceNanos(), stirredAt));
  }

  private void onProgress() {
    if (!retired) {
      stir();
      role.onProgress();
    }
  }
}
