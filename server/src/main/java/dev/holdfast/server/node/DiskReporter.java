package dev.holdfast.server.node;

import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.NodeReport;
import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.disk.DataFolder;
import dev.holdfast.server.disk.DeploymentFile;
import dev.holdfast.server.disk.RestoreFile;
import dev.holdfast.server.disk.SchemaFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a rebuild of the coordinator what is in the data folder, before the node has joined. */
record DiskReporter(NodeConfig config) implements ZooKeeperCoordinator.Reporter {
  private static final Logger log = LoggerFactory.getLogger(DiskReporter.class);

  @Override
  public NodeReport report(Generation asked) throws IOException {
    Optional<String> cluster = DataFolder.clusterOf(config.data());
    if (cluster.isEmpty()) {
      log.warn("Telling a rebuild of the coordinator that {} holds no data", config.data());
      var nothing = Remembered.on(FoundDisk.empty());
      var disk = new DiskReport(self(ReplicaId.NO_DISK), asked, nothing);
      return new NodeReport(
          disk, config.addresses(), null, SchemaHistory.EMPTY, List.of(), Deployment.NONE);
    }
    // The folder's lock shows that no earlier run is still at work on it.
    try (var folder =
        DataFolder.open(
            config.data(), cluster.get(), config.name(), Runnable::run, Assembly::diskFailed)) {
      var disk =
          DiskReport.answering(asked, self(folder.disk()), folder.promised(), folder.takeFound());
      folder.promise(disk.promised());
      log.info(
          "Telling a rebuild of the coordinator of {} shards, with a promise to generation {}",
          disk.remembered().records().size(),
          disk.promised().number());
      return new NodeReport(
          disk,
          config.addresses(),
          folder.settings().map(ClusterSettings::decode).orElse(null),
          new SchemaFile(config.data(), cluster.get()).read(),
          new RestoreFile(config.data(), cluster.get()).read(),
          new DeploymentFile(config.data(), cluster.get())
              .read()
              .map(DeploymentFile.Note::deployment)
              .orElse(Deployment.NONE));
    }
  }

  private Member self(long disk) {
    return new Member(
        new ReplicaId(config.name(), disk), config.zone(), config.capacity(), Member.State.ACTIVE);
  }
}
