package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a rebuild.
 *
 * @param settings those of the cluster that the disk last joined, or null if it has none
 * @param schemas the disk's copy of what the cluster's jars have declared
 * @param restored each shard's earlier epochs, if the disk knows of a complete restore; else empty
 * @param deployment the disk's copy of which jar the cluster runs. An earlier release tells of
 *     none.
 */
public record NodeReport(
    DiskReport disk,
    Addresses addresses,
    @Nullable ClusterSettings settings,
    SchemaHistory schemas,
    List<Long> restored,
    Deployment deployment) {
  NodeId node() {
    return disk.self().node();
  }

  static NodeReport read(Decoder in) {
    return new NodeReport(
        DiskReport.read(in),
        Addresses.read(in),
        in.flag() ? ClusterSettings.read(in) : null,
        SchemaHistory.decode(in.bytes()),
        in.list(Decoder::number),
        in.hasMore() ? Deployment.read(in) : Deployment.NONE);
  }

  void write(Encoder out) {
    disk.write(out);
    addresses.write(out);
    out.flag(settings != null);
    if (settings != null) {
      settings.write(out);
    }
    out.bytes(schemas.encode()).list(restored, (epochs, _) -> out.number(epochs));
    deployment.write(out);
  }
}
