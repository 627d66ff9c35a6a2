package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Deflated;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;

/**
 * A compressed batch of hints: one page of the map, or one issue of the news.
 *
 * @param serial the number, or for a page that of the last issue which it takes in
 */
record Bulletin(long serial, List<Listing> nodes, List<ShardMetadata> shards) {
  /** A node, and whether it had a session with the coordinator. */
  record Listing(Registrant registrant, boolean hasSession) {
    static Listing read(Decoder in) {
      return new Listing(Registrant.read(in), in.flag());
    }

    void write(Encoder out) {
      registrant.write(out);
      out.flag(hasSession);
    }
  }

  static Bulletin read(Decoder compressed) {
    var in = new Decoder(Deflated.inflate(compressed.bytes()));
    return new Bulletin(in.number(), in.list(Listing::read), in.list(ShardMetadata::read));
  }

  void write(Encoder compressed) {
    var out = new Encoder().number(serial);
    out.list(nodes, Listing::write).list(shards, ShardMetadata::write);
    compressed.bytes(Deflated.of(out.toBytes()));
  }
}
