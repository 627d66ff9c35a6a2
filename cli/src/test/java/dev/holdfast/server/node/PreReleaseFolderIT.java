package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole node starts on a folder that a build wrote before its format was released. */
@Timeout(180)
class PreReleaseFolderIT {
  /** The key of an object's life, as such a build wrote it. */
  private static final byte[] KEY = HexFormat.of().parseHex("088f2b6ca319587b38057468696e67017800");

  private final ClusterSettings settings = ClusterSettings.ofNewCluster(6, 3, 3);
  private @TempDir Path folder;

  @Test
  void itIsRefusedBeforeTheNodeBeginsARunOnIt() throws Exception {
    Path services = Files.createDirectories(folder.resolve("app/META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), Tallies.class.getName());
    try (var ensemble = new TestEnsemble(folder.resolve("coordinator"), 1)) {
      ensemble.start(1);
      Founding.initialise(ensemble.connectString(), Security.OFF, settings);
      NodeConfig config =
          new TestConfigs(folder, ensemble.connectString(), FreePorts.run(3)).of(0, "app");
      saveTheRow(config);

      assertThatThrownBy(() -> NodeServer.start(config).close())
          .hasMessageContaining("0.1.0 before that was released");

      try (DataFolder data = open(config)) {
        assertThat(data.runNote().run()).isZero();
        assertThat(data.format()).isEqualTo(6);
        assertThat(data.store().get(3, KEY)).containsExactly(1);
      }
    }
  }

  private void saveTheRow(NodeConfig config) throws IOException {
    byte[] put = new Changes().put(KEY, new byte[] {1}).toBytes();
    var saved = new CompletableFuture<Void>();
    try (DataFolder data = open(config)) {
      var checkpoint = new Store.Checkpoint(1, data.startLog(1).end());
      data.store().apply(List.of(new Store.Apply(3, List.of(put), new LogPoint(1, 10))), () -> {});
      data.store().checkpoint(checkpoint, () -> saved.complete(null));
      saved.join();
    }
  }

  private DataFolder open(NodeConfig config) throws IOException {
    return DataFolder.open(config.data(), settings.id(), config.name(), Runnable::run, _ -> {});
  }
}
