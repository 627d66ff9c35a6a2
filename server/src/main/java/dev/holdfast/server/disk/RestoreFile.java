package dev.holdfast.server.disk;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A node's own note that its cluster's restore is complete, which outlives the coordinator's. It
 * says for each shard, in order, how many epochs it had been through in earlier clusters.
 */
public record RestoreFile(Path dataFolder, String clusterId) {
  /** Returns the note, or an empty list if it is missing, damaged or another cluster's. */
  public List<Long> read() throws IOException {
    return file()
        .read()
        .map(Decoder::new)
        .filter(in -> in.text().equals(clusterId))
        .map(in -> in.list(Decoder::number))
        .orElse(List.of());
  }

  /** The caller must hold the folder's lock. */
  public void write(List<Long> epochs) throws IOException {
    var out = new Encoder().text(clusterId);
    file().write(out.list(epochs, (count, _) -> out.number(count)).toBytes());
  }

  private CheckedFile file() {
    return new CheckedFile(dataFolder, "restored");
  }
}
