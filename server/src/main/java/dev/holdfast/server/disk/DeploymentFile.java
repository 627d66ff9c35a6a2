package dev.holdfast.server.disk;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A node's own copy of its cluster's {@link Deployment}, which outlives the coordinator's. */
public record DeploymentFile(Path dataFolder, String clusterId) {
  /**
   * @param ownDigest that of the node's {@code --app}, when it last looked
   * @param prefersOwn whether that has changed since the deploy that settled last
   */
  public record Note(Deployment deployment, String ownDigest, boolean prefersOwn) {}

  /** Returns nothing if the file is missing, damaged or another cluster's. */
  public Optional<Note> read() throws IOException {
    return file()
        .read()
        .map(Decoder::new)
        .filter(in -> in.text().equals(clusterId))
        .map(in -> new Note(Deployment.read(in), in.text(), in.flag()));
  }

  /** The caller must hold the folder's lock. */
  public void write(Note note) throws IOException {
    var out = new Encoder().text(clusterId);
    note.deployment.write(out);
    file().write(out.text(note.ownDigest).flag(note.prefersOwn).toBytes());
  }

  private CheckedFile file() {
    return new CheckedFile(dataFolder, "deployment");
  }
}
