package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.read.ReadBack;
import java.util.List;

/**
 * What a node that uploads tells its peers.
 *
 * @param backup the id of the marker in its place, or 0 while it cannot reach one
 * @param readsSinceMillis since when it is the one that reads the backup back, or 0
 * @param holes which shards need a new base
 * @param unrolled the last files of the runs that must repeat their claims
 */
record Word(
    long backup,
    long readsSinceMillis,
    Verdict verdict,
    List<ReadBack.Hole> holes,
    List<String> unrolled) {
  static Word read(Decoder in) {
    return new Word(
        in.number(),
        in.number(),
        Verdict.read(in),
        in.list(it -> new ReadBack.Hole(it.count(), it.number())),
        in.list(Decoder::text));
  }

  void write(Encoder out) {
    verdict.write(out.number(backup).number(readsSinceMillis));
    out.list(holes, (it, to) -> to.number(it.shard()).number(it.baseMillis()));
    out.list(unrolled, (name, to) -> to.text(name));
  }
}
