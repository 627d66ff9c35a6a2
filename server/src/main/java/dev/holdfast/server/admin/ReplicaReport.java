package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.function.IntPredicate;

/** What one node tells a {@link Census} about one of its replicas. */
record ReplicaReport(
    ShardMetadata record,
    Trust trust,
    LogPoint end,
    boolean serving,
    boolean atFullStrength,
    boolean hearsOwner,
    boolean sealed) {
  static ReplicaReport of(ShardStatus status, IntPredicate sealed) {
    return new ReplicaReport(
        status.record(),
        status.trust(),
        status.end(),
        status.serving(),
        status.isAtFullStrength(),
        status.hearsOwner(),
        sealed.test(status.record().shard()));
  }

  static ReplicaReport read(Decoder in) {
    return new ReplicaReport(
        ShardMetadata.read(in),
        in.choice(Trust.values()),
        LogPoint.read(in),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag());
  }

  void write(Encoder out) {
    record.write(out);
    out.tag(trust.ordinal());
    end.write(out);
    out.flag(serving).flag(atFullStrength).flag(hearsOwner).flag(sealed);
  }
}
