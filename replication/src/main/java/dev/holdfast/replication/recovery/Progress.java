package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Rule D9: how far a run's log was synced a moment ago, as the coordinator is told. It outlasts a
 * reboot, so it gives an old disk away. It lags, so it never proves one current.
 */
public record Progress(Peer run, long syncedEnd) {
  /** Whether {@code found}, which is on {@code disk}, is an older copy of this run's disk. */
  boolean showsRollback(long disk, FoundDisk found) {
    return disk == run.disk() && found.isBehind(run.run(), syncedEnd);
  }

  public static Progress read(Decoder in) {
    return new Progress(Peer.read(in), in.number());
  }

  public void write(Encoder out) {
    run.write(out);
    out.number(syncedEnd);
  }
}
