package dev.holdfast.server.disk;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;

/**
 * How many notes of a node's progress one generation of the coordinator had taken, when the node
 * last gave it one (D7).
 */
public record ReceiptFile(Path dataFolder, String clusterId, Generation generation, NodeId node) {
  /** Returns 0 if the file is missing or damaged, or speaks of another coordinator or node. */
  public long read() throws IOException {
    return file()
        .read()
        .map(Decoder::new)
        .filter(in -> in.text().equals(subject()))
        .map(Decoder::number)
        .orElse(0L);
  }

  /** The caller must hold the folder's lock. */
  public void write(long notes) throws IOException {
    file().write(new Encoder().text(subject()).number(notes).toBytes());
  }

  private String subject() {
    return generation.nameIn(clusterId) + "/" + node;
  }

  private CheckedFile file() {
    return new CheckedFile(dataFolder, "receipt");
  }
}
