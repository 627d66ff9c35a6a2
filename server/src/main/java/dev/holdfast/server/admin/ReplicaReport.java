package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.node.shard.Stage;
import java.util.List;
import java.util.function.IntFunction;

/** What one node tells a {@link Census} about one of its replicas. */
record ReplicaReport(
    ShardMetadata record,
    Trust trust,
    LogPoint end,
    boolean serving,
    boolean atFullStrength,
    boolean hearsOwner,
    Stage stage) {
  static ReplicaReport of(ShardStatus status, IntFunction<Stage> stages) {
    return new ReplicaReport(
        status.record(),
        status.trust(),
        status.end(),
        status.serving(),
        status.isAtFullStrength(),
        status.hearsOwner(),
        stages.apply(status.record().shard()));
  }

  /** The stages come last, where link versions before 11 neither have them nor look. */
  static List<ReplicaReport> readAll(Decoder in) {
    List<ReplicaReport> reports = in.list(ReplicaReport::read);
    return in.hasMore()
        ? reports.stream().map(report -> report.at(in.choice(Stage.values()))).toList()
        : reports;
  }

  static void writeAll(List<ReplicaReport> reports, Encoder out) {
    out.list(reports, ReplicaReport::write);
    reports.forEach(report -> out.choice(report.stage));
  }

  private static ReplicaReport read(Decoder in) {
    return new ReplicaReport(
        ShardMetadata.read(in),
        in.choice(Trust.values()),
        LogPoint.read(in),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag() ? Stage.SEALED : Stage.OPEN);
  }

  private void write(Encoder out) {
    record.write(out);
    out.tag(trust.ordinal());
    end.write(out);
    out.flag(serving).flag(atFullStrength).flag(hearsOwner).flag(stage == Stage.SEALED);
  }

  private ReplicaReport at(Stage exact) {
    return new ReplicaReport(record, trust, end, serving, atFullStrength, hearsOwner, exact);
  }
}
