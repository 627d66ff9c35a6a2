package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.recovery.Progress;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;

/**
 * What gives an old copy of a disk away (D9). A node's next run overwrites its registration and its
 * progress, so both are first set aside if that run is on another disk. All reads are fresh.
 */
record DiskEvidence(ZooKeeperLayout layout) {
  private static final int FIRST_FORMAT = 7;

  Optional<Peer> lastRunOn(Znodes znodes, ReplicaId disk)
      throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    Optional<Peer> latest =
        znodes
            .find(layout.node(disk.node()), Registrant::read)
            .map(Registrant::peer)
            .filter(run -> run.replica().equals(disk));
    return latest.isPresent() ? latest : znodes.find(layout.lastRun(disk), Peer::read);
  }

  Optional<Progress> progressOn(Znodes znodes, ReplicaId disk)
      throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    Optional<Progress> latest =
        znodes
            .find(layout.progress(disk.node()), Progress::read)
            .filter(note -> note.run().replica().equals(disk));
    return latest.isPresent() ? latest : znodes.find(layout.lastProgress(disk), Progress::read);
  }

  /** It writes only what is true of that run's disk, so it is safe whatever follows. */
  void setAside(Znodes znodes, Peer lastRun) throws KeeperException, InterruptedException {
    if (Releases.readFormat(znodes, layout) < FIRST_FORMAT) {
      return;
    }
    ReplicaId disk = lastRun.replica();
    znodes.put(layout.lastRun(disk), lastRun::write);
    Optional<Progress> progress = progressOn(znodes, disk);
    if (progress.isPresent()) {
      znodes.put(layout.lastProgress(disk), progress.get()::write);
    }
  }
}
