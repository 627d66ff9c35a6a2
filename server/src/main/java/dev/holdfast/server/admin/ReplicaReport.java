package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/** What one node tells a {@link Census} about one of its replicas. */
record ReplicaReport(ShardRecord record, boolean trusted, boolean serving, boolean atFullStrength) {
  static ReplicaReport of(ShardStatus status) {
    return new ReplicaReport(
        status.record(),
        status.trust() == Trust.TRUSTED,
        status.serving(),
        status.isAtFullStrength());
  }

  static ReplicaReport read(Decoder in) {
    return new ReplicaReport(ShardRecord.read(in), in.flag(), in.flag(), in.flag());
  }

  void write(Encoder out) {
    record.write(out);
    out.flag(trusted).flag(serving).flag(atFullStrength);
  }
}
