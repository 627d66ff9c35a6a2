package dev.holdfast.server.coordinator;

import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * A compressed batch of hints: one page of the map, or one issue of the news.
 *
 * @param serial the number, or for a page that of the last issue which it takes in
 */
record Bulletin(long serial, List<Listing> nodes, List<ShardRecord> shards) {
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
    var in =
        new Decoder(drain(new InflaterInputStream(new ByteArrayInputStream(compressed.bytes()))));
    return new Bulletin(in.number(), in.list(Listing::read), in.list(ShardRecord::read));
  }

  void write(Encoder compressed) {
    var out = new Encoder().number(serial);
    out.list(nodes, Listing::write).list(shards, ShardRecord::write);
    compressed.bytes(drain(new DeflaterInputStream(new ByteArrayInputStream(out.toBytes()))));
  }

  private static byte[] drain(InputStream in) {
    try (in) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new MalformedException("a bulletin is damaged: " + e.getMessage());
    }
  }
}
