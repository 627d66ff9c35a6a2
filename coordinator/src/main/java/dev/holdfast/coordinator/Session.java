package dev.holdfast.coordinator;

import dev.holdfast.host.release.Build;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What a running node says of itself in its ephemeral znode. Nodes that cannot speak to each other
 * can still read this.
 *
 * @param jar the name and digest of its application
 */
record Session(Peer self, Build build, String jar) {
  static Session read(Decoder in) {
    Peer self = Peer.read(in);
    return in.hasMore()
        ? new Session(self, Build.read(in), in.text())
        : new Session(self, Build.UNRELEASED, "unknown");
  }

  void write(Encoder out) {
    self.write(out);
    build.write(out);
    out.text(jar);
  }
}
