package dev.holdfast.server.disk;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.io.IOException;
import java.nio.file.Path;

/** A node's own copy of its cluster's {@link SchemaHistory}, which outlives the coordinator's. */
public record SchemaFile(Path dataFolder, String clusterId) {
  /** Returns the copy, or an empty history if it is missing, damaged or another cluster's. */
  public SchemaHistory read() throws IOException {
    return file()
        .read()
        .map(Decoder::new)
        .filter(in -> in.text().equals(clusterId))
        .map(in -> SchemaHistory.decode(in.bytes()))
        .orElse(SchemaHistory.EMPTY);
  }

  /** Replaces the copy. The caller must hold the folder's lock. */
  public void write(SchemaHistory history) throws IOException {
    file().write(new Encoder().text(clusterId).bytes(history.encode()).toBytes());
  }

  private CheckedFile file() {
    return new CheckedFile(dataFolder, "schemas");
  }
}
