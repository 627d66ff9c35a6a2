package dev.holdfast.coordinator.ensemble;

import dev.holdfast.coordinator.ZooKeeperTls;
import dev.holdfast.coordinator.ensemble.MemberActivity.State;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the coordinator. ZooKeeper lets a member vote with whatever is on its disk, so an
 * old disk and a lagging member could elect a leader that has forgotten a claim. Here (D6) a member
 * starts in one of three ways:
 *
 * <ul>
 *   <li>Its disk has reached its {@link PositionMark}: it votes at once.
 *   <li>The others have a quorum: it starts empty, which gives it no vote, and is filled by them.
 *   <li>They have none: it waits for all of them, and starts from the newest copy. That is also how
 *       a new ensemble starts.
 * </ul>
 *
 * <p>If even the newest copy is behind its mark, it does not start from that. A minority's marks
 * may count a write that was never committed, so it still joins a quorum that the others form. If a
 * majority's marks are ahead, the data has gone back in time, and no quorum forms.
 */
public final class EnsembleMember {
  private static final Logger LOG = LoggerFactory.getLogger(EnsembleMember.class);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration POLL_WHEN_BEHIND = Duration.ofSeconds(5);

  private final MemberConfig config;
  private final MemberActivity activity = new MemberActivity();
  private volatile @Nullable MarkingPeer voting;

  public EnsembleMember(MemberConfig config) {
    this.config = config;
    MarkingPeer.configureProcess();
    if (config.security() instanceof Security.On on) {
      ZooKeeperTls.configureServer(on);
    }
  }

  /** Whether it votes, and is part of a quorum. */
  public boolean isServing() {
    MarkingPeer peer = voting;
    return peer != null && peer.isServing();
  }

  /** Runs the member until the thread is interrupted. */
  public void run() throws IOException, InterruptedException {
    int port = config.ensemble().port(config.id(), Ensemble.Port.CLIENT);
    try (var disk = new MemberDisk(config.data());
        var recovery = new RecoveryPort(config, disk.current, activity)) {
      var mark = new PositionMark(config.runFolder(), "coordinator-" + port + ".mark");
      MarkingPeer peer = start(disk, mark, recovery);
      voting = peer;
      try {
        peer.join();
        throw new IOException("ZooKeeper has stopped by itself");
      } finally {
        stop(peer);
      }
    }
  }

  private MarkingPeer start(MemberDisk disk, PositionMark mark, RecoveryPort recovery)
      throws IOException, InterruptedException {
    Position own = disk.settle();
    Optional<Position> proof = mark.read();
    if (mark.vouches() && proof.isPresent() && own.covers(proof.get())) {
      LOG.info("The disk is current, at {}", own);
      return startVoting(disk, own, mark);
    }
    proof
        .filter(reached -> !own.covers(reached))
        .ifPresent(reached -> LOG.warn("The disk is back at {}, from {}", own, reached));
    if (!config.fellows().isEmpty()) {
      LOG.info(
          "The disk is new or in doubt: waiting for a quorum, or for all of {}", config.fellows());
    }
    while (true) {
      activity.enter(State.IDLE);
      List<Optional<State>> states = statesOfFellows(recovery);
      if (states.contains(Optional.of(State.LEADING))) {
        MarkingPeer peer = refill(disk, mark, recovery);
        if (peer != null) {
          return peer;
        }
      } else if (states.stream().allMatch(Optional.of(State.IDLE)::equals)) {
        Position newest = adoptNewest(disk, recovery);
        if (newest != null) {
          // Emptying every disk is how a rebuild begins, and an empty coordinator misleads no node.
          if (proof.isEmpty() || newest.covers(proof.get()) || newest.isBeforeAnyWrite()) {
            return startVoting(disk, newest, mark);
          }
          refuse(newest, proof.get(), mark, recovery);
        }
      }
      Thread.sleep(POLL);
    }
  }

  /** Throws if there is no other member, and otherwise gives them time to form a quorum. */
  private void refuse(Position newest, Position reached, PositionMark mark, RecoveryPort recovery)
      throws IOException, InterruptedException {
    String why =
        ("the coordinator's data has gone back in time: its newest copy is at %s, but this member"
                + " had reached %s. Put the latest data folders back, or start every member on an"
                + " empty folder and run holdfast rebuild-coordinator. Only if this folder belongs"
                + " to another cluster than the last run on this port, delete %s")
            .formatted(newest, reached, mark.path());
    if (config.fellows().isEmpty()) {
      throw new IOException(why);
    }
    LOG.error("Not voting, unless the others form a quorum, because {}", why);
    activity.enter(State.IDLE);
    long start = System.nanoTime();
    while (System.nanoTime() - start < POLL_WHEN_BEHIND.toNanos() && !isLed(recovery)) {
      Thread.sleep(POLL);
    }
  }

  private MarkingPeer startVoting(MemberDisk disk, Position position, PositionMark mark)
      throws IOException {
    mark.move(_ -> position);
    mark.vouch(disk.current);
    var peer = new MarkingPeer(config, disk.current, mark);
    peer.reportTo(activity);
    peer.start();
    return peer;
  }

  /** Joins the quorum empty. Returns null, with the disk as it was, if the quorum ends first. */
  private @Nullable MarkingPeer refill(MemberDisk disk, PositionMark mark, RecoveryPort recovery)
      throws IOException, InterruptedException {
    LOG.info("Setting this disk's data aside, to be filled by the quorum");
    activity.enter(State.BUSY);
    mark.erase();
    disk.setAside();
    mark.move(_ -> Position.NONE);
    var peer = new MarkingPeer(config, disk.current, mark);
    boolean filled = false;
    try {
      peer.start();
      while (!peer.isServing() && isLed(recovery)) {
        Thread.sleep(POLL);
      }
      filled = peer.isServing();
    } finally {
      if (!filled) {
        stop(peer);
      }
    }
    if (!filled) {
      disk.settle();
      return null;
    }
    disk.keepCurrent();
    mark.vouch(disk.current);
    peer.reportTo(activity);
    return peer;
  }

  /**
   * Takes the newest of all members' copies, and the highest of their promises. No member had a
   * leader when its copy was read, so none still counts on an acknowledgment of an earlier run
   * here.
   *
   * @return where the disk now stands, or null if that must be tried again
   */
  private @Nullable Position adoptNewest(MemberDisk disk, RecoveryPort recovery)
      throws IOException {
    var downloads = new ArrayList<MemberData>();
    try {
      for (int fellow : config.fellows()) {
        downloads.add(disk.scratchFor(fellow));
        try {
          recovery.download(fellow, downloads.getLast());
        } catch (IOException e) {
          LOG.debug("No copy from member {}", fellow, e);
          return null;
        }
      }
      activity.enter(State.BUSY);
      return disk.adoptNewest(downloads);
    } finally {
      for (MemberData download : downloads) {
        download.delete();
      }
    }
  }

  private boolean isLed(RecoveryPort recovery) {
    return statesOfFellows(recovery).contains(Optional.of(State.LEADING));
  }

  private List<Optional<State>> statesOfFellows(RecoveryPort recovery) {
    return config.fellows().stream().map(recovery::stateOf).toList();
  }

  private static void stop(MarkingPeer peer) throws InterruptedException {
    peer.shutdown();
    peer.join();
  }
}
