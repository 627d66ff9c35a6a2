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
      return new Listing(Registrant.readWithoutMachine(in), in.flag());
    }

    Listing readMachine(Decoder in) {
      return new Listing(registrant.readMachine(in), hasSession);
    }

    void write(Encoder out) {
      registrant.writeWithoutMachine(out);
      out.flag(hasSession);
    }
  }

  static Bulletin read(Decoder compressed) {
    var in = new Decoder(Deflated.inflate(compressed.bytes()));
    long serial = in.number();
    List<Listing> nodes = in.list(Listing::read);
    List<ShardMetadata> shards = in.list(ShardMetadata::read);
    return new Bulletin(serial, nodes.stream().map(it -> it.readMachine(in)).toList(), shards);
  }

  void write(Encoder compressed) {
    var out = new Encoder().number(serial);
    out.list(nodes, Listing::write).list(shards, ShardMetadata::write);
    nodes.forEach(it -> it.registrant().writeMachine(out));
    compressed.bytes(Deflated.of(out.toBytes()));
  }
}
