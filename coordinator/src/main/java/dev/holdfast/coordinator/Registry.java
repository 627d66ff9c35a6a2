package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.recovery.Rollback;
import dev.holdfast.replication.recovery.StartNote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/** The nodes' registrations. Every method is safe to repeat. */
record Registry(ZooKeeperLayout layout) {
  /** What became of an application. */
  sealed interface Verdict {}

  record Admitted(Registrant self) implements Verdict {}

  record Refused(String reason) implements Verdict {}

  /** The coordinator has forgotten a run that it counted (D7). */
  record Forgotten(Rollback rollback) implements Verdict {}

  /** Another process had the name a moment ago. If that has died, its session ends in seconds. */
  record Taken(Registrant holder) implements Verdict {}

  /**
   * Counts one more run of the applicant's name.
   *
   * @param token the same in every attempt of one run, so that a lost reply cannot count it twice
   * @param beforeCounting is told the number in each attempt, since a killed run's registration may
   *     land late and take the first (D9)
   */
  Verdict register(Znodes znodes, Applicant applicant, long token, LongConsumer beforeCounting)
      throws KeeperException, InterruptedException {
    while (true) {
      znodes.barrier(layout);
      Optional<Registrant> found = znodes.find(layout.node(applicant.node()), Registrant::read);
      Member.State state = found.map(known -> known.member().state()).orElse(Member.State.ACTIVE);
      long lastRun = found.map(Registrant::run).orElse(0L);
      if (state == Member.State.BARRED) {
        if (!isNameFreeFor(znodes, applicant, found.orElseThrow())) {
          return new Refused(
              "node %s was declared lost and may never return. Its name is free for an empty data folder once holdfast status shows it with no replicas. Until then give the machine a new name and another data folder, and keep this one while any shard is shut"
                  .formatted(applicant.node()));
        }
        state = Member.State.ACTIVE;
      }
      if (found.isPresent() && found.get().token() == token) {
        return new Admitted(found.get());
      }
      if (lastRun < applicant.lastRun()) {
        return whyBehind(applicant, lastRun);
      }
      if (found.isPresent()
          && !isRestartOf(found.get(), applicant)
          && znodes.exists(layout.session(applicant.node()), null)) {
        return new Taken(found.get());
      }
      var member =
          new Member(
              new ReplicaId(applicant.node(), applicant.disk()),
              applicant.zone(),
              applicant.machine(),
              applicant.capacity(),
              state);
      int version = found.map(known -> known.version() + 1).orElse(0);
      long run = Math.max(lastRun, generation().floor()) + 1;
      var self = new Registrant(member, applicant.addresses(), run, version, token);
      var writes = new ArrayList<>(writesOf(self));
      writes.add(startNoteOf(znodes, applicant, lastRun, run));
      if (found.isEmpty()) {
        writes.add(Znodes.createEmpty(layout.unstarted(applicant.node())));
      }
      if (found.isPresent() && found.get().peer().disk() != applicant.disk()) {
        new DiskEvidence(layout).setAside(znodes, found.get().peer());
      }
      beforeCounting.accept(run);
      if (znodes.commit(writes)) {
        return new Admitted(self);
      }
    }
  }

  /** The run whose mark may prove the disk of a run that has just been counted, or 0. */
  long markedRunOf(Znodes znodes, Peer self) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    return znodes
        .find(layout.start(self.node()), StartNote::read)
        .filter(note -> note.run() == self.run())
        .map(StartNote::markedRun)
        .orElse(0L);
  }

  /**
   * Whether no run of a node has answered a peer. It is fresh, and stays true while none starts.
   */
  boolean isNew(Znodes znodes, NodeId node) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    return znodes.exists(layout.unstarted(node), null);
  }

  /**
   * Returns false if a later run has registered, which may already have been told that it is new.
   */
  boolean confirmStart(Znodes znodes, Peer self) throws KeeperException, InterruptedException {
    String path = layout.node(self.node());
    while (true) {
      boolean isNew = isNew(znodes, self.node());
      Registrant latest = znodes.read(path, Registrant::read);
      if (latest.run() != self.run()) {
        return false;
      }
      Op clear = Op.delete(layout.unstarted(self.node()), Znodes.ANY_VERSION);
      if (!isNew || znodes.commit(List.of(Op.check(path, latest.version()), clear))) {
        return true;
      }
    }
  }

  /**
   * Enters a node that a rebuild has found. Its last run is one that never was, so no mark proves
   * its disk (D2): nobody knows any more which run the lost coordinator counted last.
   */
  void carryOver(Znodes znodes, Member member, Addresses addresses)
      throws KeeperException, InterruptedException {
    znodes.commit(writesOf(new Registrant(member, addresses, generation().floor(), 0, 0)));
  }

  /** Sets a node's state, unless it is barred. Returns its registration afterwards, if any. */
  Optional<Registrant> setState(Znodes znodes, NodeId node, Member.State state)
      throws KeeperException, InterruptedException {
    while (true) {
      znodes.barrier(layout);
      Optional<Registrant> found = znodes.find(layout.node(node), Registrant::read);
      if (found.isEmpty()
          || found.get().member().state() == state
          || found.get().member().state() == Member.State.BARRED) {
        return found;
      }
      Registrant changed = found.get().in(state);
      if (znodes.commit(writesOf(changed))) {
        return Optional.of(changed);
      }
    }
  }

  /**
   * Marks an active node as draining, if enough others are active to hold a shard. The write checks
   * that those have not changed, so of two orders at once the later one counts again.
   *
   * @param up the only nodes that count
   */
  DrainOutcome drain(Znodes znodes, NodeId node, Collection<NodeId> up)
      throws KeeperException, InterruptedException {
    int replicas = layout.settings().replicas();
    while (true) {
      znodes.barrier(layout);
      Registrant found = znodes.read(layout.node(node), Registrant::read);
      List<Op> othersStay =
          readAll(znodes, up).stream()
              .filter(it -> !it.node().equals(node) && it.member().state() == Member.State.ACTIVE)
              .limit(replicas)
              .map(it -> Op.check(layout.node(it.node()), it.version()))
              .toList();
      if (found.member().state() != Member.State.ACTIVE || othersStay.size() < replicas) {
        return new DrainOutcome(found.member().state(), othersStay.size());
      }
      var writes = new ArrayList<>(othersStay);
      writes.addAll(writesOf(found.in(Member.State.DRAINING)));
      if (znodes.commit(writes)) {
        return new DrainOutcome(Member.State.DRAINING, replicas);
      }
    }
  }

  List<Registrant> readAll(Znodes znodes) throws KeeperException, InterruptedException {
    return readAll(
        znodes, znodes.children(layout.nodes(), null).stream().map(NodeId::new).toList());
  }

  List<Registrant> readAll(Znodes znodes, Collection<NodeId> nodes)
      throws KeeperException, InterruptedException {
    return znodes.readAll(nodes.stream().map(layout::node).toList(), Registrant::read);
  }

  /**
   * D4 needs a barred node's votes and copies to stay away. Once no shard names the node it has no
   * votes, and a disk that has never run brings no copies, so the applicant is a new node.
   */
  private boolean isNameFreeFor(Znodes znodes, Applicant applicant, Registrant barred)
      throws KeeperException, InterruptedException {
    return applicant.disk() != barred.member().replica().disk()
        && applicant.lastRun() == 0
        && applicant.shardsHeld().isEmpty()
        && new ShardRecords(layout).shardsOf(znodes, applicant.node(), null).isEmpty();
  }

  /** A data folder has one process at a time, so this needs no wait for the last run's session. */
  private static boolean isRestartOf(Registrant last, Applicant applicant) {
    return last.member().replica().disk() == applicant.disk()
        && last.addresses().isSameAs(applicant.addresses());
  }

  /** It changes only together with the registration, whose version therefore guards both. */
  private Op startNoteOf(Znodes znodes, Applicant applicant, long lastRun, long run)
      throws KeeperException, InterruptedException {
    String path = layout.start(applicant.node());
    Optional<StartNote> last = znodes.find(path, StartNote::read);
    StartNote note = StartNote.of(run, applicant.markedRun(), lastRun, last);
    return last.isEmpty()
        ? Znodes.create(path, note::write)
        : Znodes.replace(path, Znodes.ANY_VERSION, note::write);
  }

  private Verdict whyBehind(Applicant applicant, long runsCounted) {
    long diskGeneration = Generation.numberOf(applicant.lastRun());
    if (diskGeneration > generation().number()) {
      return new Refused(generation().whyReplacedBy(diskGeneration));
    }
    if (diskGeneration < generation().number()) {
      return new Refused(
          "node %s took no part in the rebuild of the coordinator, and may hold the only copy of a shard, so keep its data folder. If holdfast status shows shut shards, rebuild the coordinator again with this node running. If not, start it on another folder"
              .formatted(applicant.node()));
    }
    return new Forgotten(
        new Rollback(
            "it has counted %d runs of node %s, whose disk has seen run %d"
                .formatted(runsCounted, applicant.node(), applicant.lastRun())));
  }

  private Generation generation() {
    return layout.settings().generation();
  }

  private List<Op> writesOf(Registrant registrant) {
    String path = layout.node(registrant.node());
    return registrant.version() == 0
        ? List.of(
            Znodes.create(path, registrant::write),
            Znodes.createEmpty(layout.index(registrant.node())))
        : List.of(Znodes.replace(path, registrant.version() - 1, registrant::write));
  }
}
