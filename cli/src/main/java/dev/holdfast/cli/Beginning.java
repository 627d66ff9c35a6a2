package dev.holdfast.cli;

import dev.holdfast.cli.operate.BackupSource;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.backup.Multiplication;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a new cluster starts from: a backup, or nothing. */
record Beginning(@Nullable Manifest manifest) {
  static Beginning of(@Nullable BackupSource backup) throws IOException {
    return new Beginning(backup == null ? null : backup.manifest());
  }

  /** The backup's id, or empty. */
  String backup() {
    return manifest == null ? "" : manifest.id();
  }

  /** What jars have declared on the data that the cluster begins with. */
  SchemaHistory schemas() {
    return manifest == null
        ? SchemaHistory.EMPTY
        : new Schemas.Encoded(manifest.schemas()).decode();
  }

  int shards(@Nullable Integer asked, int nodes) {
    if (manifest == null) {
      return asked != null ? asked : ClusterSettings.defaultShards(nodes);
    }
    int shards = asked != null ? asked : manifest.shards().size();
    Multiplication.check(manifest, shards);
    return shards;
  }
}
